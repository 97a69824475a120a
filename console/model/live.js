// The points that a page shows, streamed from one copy after another, and their recent past.

import { stream } from "./api.js";
import { Recollection } from "./history.js";
import { marked } from "./shown.js";
import { announce, repeat, sleep } from "./tasks.js";

export const KEPT_MS = 15 * 60_000;
/** The next copy may lag the last. For this long, a value that would go back is held instead. */
const LAG_MS = 2000;
/** A copy that is cut off calls everything stale, but may still hear the sensors. What it has heard is drawn for this long. */
const FRESH_MS = 500;
const RETRY_MS = 200;
const UNKNOWN = { value: null, quality: "pending", marks: [] };

/** The operator must see what the plant runs on, even where a survivor cannot vouch for it. The quality says so. */
const withLatest = (reading) =>
  reading && {
    ...reading,
    value: reading.forced ?? reading.in_use ?? reading.unsaved ?? reading.value ?? reading.last_known ?? null,
    heardAt: performance.now() - (reading.age_ms ?? Infinity),
  };

export class Live {
  #line;
  #kept;
  #names = [];
  #points = new Map();
  #interruption = new AbortController();
  #isFlowing = false;
  #holdUntil = 0;
  #forces = [];

  constructor(line, signal) {
    this.#line = line;
    this.#kept = new Recollection(line, { most: 120, follows: false });
    signal.addEventListener("abort", () => {
      this.#interruption.abort();
      [this.#isFlowing, line.isStalled] = [false, false];
    });
    repeat(signal, 50, () => this.#listen());
  }

  /** The time of day, by the clock that the past is kept by. */
  get now() {
    return this.#line.now;
  }

  /** Says which points are wanted from now on. It costs nothing if they are the same. */
  want(names) {
    const wanted = [...new Set(names)];
    if (String(wanted) === String(this.#names)) return;
    this.#names = wanted;
    this.#points = new Map(wanted.map((name) => [name, this.#points.get(name) ?? { past: [] }]));
    this.#interruption.abort();
  }

  /** A point's `value`, `quality` and `marks`. Whatever a copy last called it, it is stale once none speaks. */
  reading(name) {
    const point = this.#points.get(name);
    if (!point?.latest) return UNKNOWN;
    const isBehind = point.held?.version > point.latest.version && performance.now() < this.#holdUntil;
    const reading = isBehind ? point.held : point.latest;
    return marked(this.#forces, name, this.#isFlowing ? reading : { ...reading, quality: "stale" });
  }

  /** Each change as `[time, value, quality]`, oldest first. The value is null while it was not known. */
  past(name) {
    return this.#points.get(name)?.past ?? [];
  }

  /** The same, with what the line's history has of the last minute. */
  lastMinute(field) {
    this.#kept.want(this.#names, 60_000, null);
    return this.#kept.around(field, this.past(field.point));
  }

  async #listen() {
    const [copy, names] = [this.#line.source, this.#names];
    const { signal } = (this.#interruption = new AbortController());
    if (!copy || !names.length) return this.#stall();
    this.#points.forEach((point) => (point.held = point.latest));
    this.#holdUntil = performance.now() + LAG_MS;
    try {
      for await (const { points, revision } of stream(this.#line.roots[copy], "/v1/watch", { points: names }, signal)) {
        // Another revision ends this page, whose units and spans may not be those of the values.
        this.#line.noteRevision(revision);
        if (signal.aborted) return;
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
    this.#forces = this.#line.forces;
    for (const [name, point] of this.#points) point.latest = withLatest(readings[name]) ?? point.latest;
    this.#record();
  }

  #stall() {
    if (!this.#isFlowing) return;
    [this.#isFlowing, this.#line.isStalled] = [false, this.#names.length > 0];
    this.#record();
  }

  #record() {
    const { now } = this.#line;
    for (const [name, { past }] of this.#points) {
      const { value, quality, marks, heardAt } = this.reading(name);
      const isKnown = quality !== "stale" || (this.#isFlowing && performance.now() - heardAt < FRESH_MS);
      const [known, words, last] = [isKnown ? value : null, marks.join(" ") || quality, past.at(-1)];
      if (last?.[1] !== known || last[2] !== words) past.push([Math.max(now, last?.[0] ?? 0), known, words]);
      while (past.length > 1 && past[1][0] < now - KEPT_MS) past.shift();
    }
    announce();
  }
}
