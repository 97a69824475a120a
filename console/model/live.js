// The points that a page shows, streamed from one copy after another, and their recent past.

import { stream } from "./api.js";
import { Recollection } from "./history.js";
import { announce, repeat, sleep } from "./tasks.js";

export const KEPT_MS = 15 * 60_000;
/** The next copy may lag the last. For this long, a value that would go back is held instead. */
const LAG_MS = 2000;
const FRESH_MS = 500;
const RETRY_MS = 200;
const UNKNOWN = { value: null, quality: "pending" };

/** The operator must see what the plant runs on, even where a survivor cannot vouch for it. The quality says so. */
const withLatest = (reading) =>
  reading && { ...reading, value: reading.forced ?? reading.unsaved ?? reading.value ?? reading.last_known ?? null };

export class Live {
  #line;
  #kept;
  #names = [];
  #points = new Map();
  #interruption = new AbortController();
  #isFlowing = false;
  #holdUntil = 0;

  constructor(line, signal) {
    this.#line = line;
    this.#kept = new Recollection(line, { most: 120, follows: false });
    signal.addEventListener("abort", () => {
      this.#interruption.abort();
      line.isStalled = false;
    });
    repeat(signal, 50, () => this.#listen());
  }

  /** Says which points are wanted from now on. It costs nothing if they are the same. */
  want(names) {
    const wanted = [...new Set(names)];
    if (String(wanted) === String(this.#names)) return;
    this.#names = wanted;
    this.#points = new Map(wanted.map((name) => [name, this.#points.get(name) ?? { past: [] }]));
    this.#interruption.abort();
  }

  /** A point's `value` and `quality`. Whatever a copy last called it, it is stale once none speaks. */
  reading(name) {
    const point = this.#points.get(name);
    if (!point?.latest) return UNKNOWN;
    const isBehind = point.held?.version > point.latest.version && performance.now() < this.#holdUntil;
    const reading = isBehind ? point.held : point.latest;
    return this.#isFlowing ? reading : { ...reading, quality: "stale" };
  }

  /** Each change as `[time, value]`, oldest first. The value is null while it was not known. */
  past(name) {
    return this.#points.get(name)?.past ?? [];
  }

  /** The same, after what the line's history has of the minute before. */
  lastMinute(name) {
    this.#kept.want(this.#names, 60_000, null);
    return this.#kept.before(name, this.past(name));
  }

  async #listen() {
    const [copy, names] = [this.#line.source, this.#names];
    const { signal } = (this.#interruption = new AbortController());
    if (!copy || !names.length) return this.#stall();
    this.#points.forEach((point) => (point.held = point.latest));
    this.#holdUntil = performance.now() + LAG_MS;
    try {
      for await (const { points } of stream(this.#line.roots[copy], "/v1/watch", { points: names }, signal)) {
        this.#take(points);
        if (this.#line.source !== copy) return;
      }
      this.#stall();
    } catch {
      if (signal.aborted) return;
      if (this.#isFlowing) this.#line.doubt(copy);
      this.#stall();
    }
    await sleep(RETRY_MS);
  }

  #take(readings) {
    [this.#isFlowing, this.#line.isStalled] = [true, false];
    for (const [name, point] of this.#points) point.latest = withLatest(readings[name]) ?? point.latest;
    this.#record();
  }

  #stall() {
    if (!this.#isFlowing) return;
    [this.#isFlowing, this.#line.isStalled] = [false, this.#names.length > 0];
    this.#record();
  }

  #record() {
    const now = Date.now();
    for (const [name, { past }] of this.#points) {
      const { value, quality, age_ms } = this.reading(name);
      // A copy that is cut off calls everything stale, but may still hear the sensors.
      const isKnown = quality !== "stale" || (this.#isFlowing && age_ms < FRESH_MS);
      const known = isKnown ? value : null;
      if (past.at(-1)?.[1] !== known) past.push([now, known]);
      while (past.length > 1 && past[1][0] < now - KEPT_MS) past.shift();
    }
    announce();
  }
}
