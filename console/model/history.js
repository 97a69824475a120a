// What the line's history has of some points. A line may keep none, and then this is always empty.

import { call } from "./api.js";
import { announce } from "./tasks.js";

/** The line's own series, from which takeovers and revisions are marked. */
export const [EPOCH, REVISION] = ["line:epoch", "line:revision"];
const PATIENCE_MS = 20_000;
const LEAST_REFRESH_MS = 3000;
const KEEPS_NONE = 409;

/** Samples `[time, value, quality]` by name, from whichever copy's history answers, or `undefined`. */
export async function askHistory(line, names, { min, max }, max_samples) {
  // Actuators have no history, and to ask for one would spoil the whole answer.
  const points = names.filter((name) => !line.actuators.has(name));
  if (!points.length) return {};
  const body = { points, from_ms: Math.floor(min), to_ms: Math.ceil(max), max_samples };
  for (const copy of new Set([line.source, ...line.copies.filter((copy) => line.saidBy(copy))].filter(Boolean))) {
    try {
      return (await call(line.roots[copy], "/v1/history", { body, patience: PATIENCE_MS })).points;
    } catch (error) {
      if (error.status === KEEPS_NONE) return {};
    }
  }
}

/** The samples for one view, which are fetched again as it moves. One call is under way at a time. */
export class Recollection {
  #line;
  #most;
  #follows;
  #fetched = { points: {} };
  #isAsking = false;

  /** Unless it `follows` the present, it is fetched only when the points or the length of the view change. */
  constructor(line, { most, follows }) {
    [this.#line, this.#most, this.#follows] = [line, most, follows];
  }

  /** `end` is null for a view that ends now. */
  async want(names, lengthMs, end) {
    const key = String([names, lengthMs, end]);
    const { at, hasFailed } = this.#fetched;
    const isDue = Date.now() - at > Math.max(LEAST_REFRESH_MS, hasFailed ? 0 : lengthMs / 200);
    const isCurrent = key === this.#fetched.key && !(isDue && (hasFailed || (this.#follows && end === null)));
    if (isCurrent || this.#isAsking || !names.length) return;
    this.#isAsking = true;
    const max = end ?? Date.now();
    const points = await askHistory(this.#line, names, { min: max - lengthMs - 1000, max }, this.#most);
    this.#fetched = { key, at: Date.now(), hasFailed: !points, points: points ?? this.#fetched.points };
    this.#isAsking = false;
    if (points) announce();
  }

  samples(name) {
    return this.#fetched.points[name] ?? [];
  }

  /** When one of the line's own series took another value, as `[time, value]`. */
  changes(name) {
    const known = this.samples(name).filter(([, value]) => value !== null);
    return known.filter(([, value], at) => at > 0 && value !== known[at - 1][1]);
  }

  /** Its samples up to where a page's own begin, and then those. As there, a stale value is not known. */
  before(name, seen) {
    const earlier = this.samples(name).filter(([time]) => !(time >= seen[0]?.[0]));
    return [...earlier.map(([time, value, quality]) => [time, quality === "stale" ? null : value, quality]), ...seen];
  }
}

/** A row for each moment at which any of the points has a sample, with the values then in force. */
export function asCsv(points) {
  const names = Object.keys(points);
  const samples = names.flatMap((name, column) => points[name].map((sample) => ({ column, sample })));
  const moments = Map.groupBy(
    samples.sort((a, b) => a.sample[0] - b.sample[0]),
    ({ sample }) => sample[0],
  );
  const cells = names.map(() => ["", ""]);
  const rows = [...moments].map(([time, changes]) => {
    for (const { column, sample } of changes) cells[column] = [sample[1] ?? "", sample[2] ?? ""];
    return [new Date(time).toISOString(), ...cells.flat()];
  });
  return [["time", ...names.flatMap((name) => [name, `${name} quality`])], ...rows].join("\r\n") + "\r\n";
}
