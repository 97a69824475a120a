// Answers that a page asks for again and again. One that has not been renewed says so.

import { announce, repeat } from "./tasks.js";

const ASK_EVERY_MS = 400;
const FRESH_MS = 1000;

/** @template Answer */
export class Poll {
  /** @type {Answer | undefined} The latest. */
  answer;
  #answeredAt = -Infinity;

  /**
   * @param {AbortSignal} signal
   * @param {() => Promise<Answer | undefined>} ask
   */
  constructor(signal, ask) {
    repeat(signal, ASK_EVERY_MS, async () => {
      const answer = await ask();
      if (answer) [this.answer, this.#answeredAt] = [answer, performance.now()];
      announce();
    });
  }

  /** What the answer has called something, for as long as it is fresh. */
  quality(said = "good") {
    if (!this.answer) return "pending";
    return performance.now() - this.#answeredAt < FRESH_MS ? said : "stale";
  }
}
