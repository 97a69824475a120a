// Asks many lines again and again, so many at a time, and lets no silent one keep the others waiting.

import { PROMPTLY_MS } from "./api.js";
import { repeat, sleep } from "./tasks.js";

/** @typedef {import("./line.js").Line} Line */

const TURNS_A_SECOND = 200;
/** Without this bound, calls that queue inside a busy browser time out and pass for dead copies. */
const AT_ONCE = 24;
/** A line that has taken this long, and so many times as long as others do, goes on waiting outside that bound. */
const [LEAST_PATIENCE_MS, TIMES_USUAL] = [300, 3];

/** @type {(lines: Line[], everyMs: number) => number} */
export const shortestRound = (lines, everyMs) => Math.max(everyMs, (1000 * lines.length) / TURNS_A_SECOND);

/**
 * `ask` is told after how long a call counts as slow. The `roundMs` of what this gives says how often a line that answers is asked.
 * @param {Line[]} lines @param {AbortSignal} signal @param {number} everyMs
 * @param {(line: Line, patienceMs: number) => Promise<unknown>} ask
 */
export function inTurns(lines, signal, everyMs, ask) {
  const shortestMs = shortestRound(lines, everyMs);
  const progress = { roundMs: shortestMs };
  const queue = /** @type {((turn?: unknown) => void)[]} */ ([]);
  let [free, usualMs] = [AT_ONCE, 0];
  const takeTurn = () => (free-- > 0 ? undefined : new Promise((wake) => queue.push(wake)));
  const endTurn = () => free++ < 0 && queue.shift()?.();

  lines.forEach(async (line, place) => {
    await sleep((1000 * place) / TURNS_A_SECOND);
    let lastPrompt = 0;
    repeat(signal, 0, async () => {
      await takeTurn();
      const [began, patienceMs] = [performance.now(), Math.max(LEAST_PATIENCE_MS, TIMES_USUAL * usualMs)];
      if (lastPrompt) progress.roundMs += (began - lastPrompt - progress.roundMs) / AT_ONCE;
      const asked = signal.aborted || ask(line, patienceMs);
      Promise.race([asked, sleep(patienceMs)]).finally(endTurn);
      await asked;
      const tookMs = performance.now() - began;
      lastPrompt = tookMs < PROMPTLY_MS ? began : 0;
      if (lastPrompt) usualMs += (tookMs - usualMs) / AT_ONCE;
      await sleep(shortestMs - tookMs);
    });
  });
  return progress;
}
