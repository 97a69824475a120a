// What the line's history has of some points. A line may keep none, and then this is always empty.

import { call } from "./api.js";
import { announce } from "./tasks.js";

/**
 * @typedef {import("./line.js").Line} Line
 * @typedef {[time: number, value: number | null, quality?: string]} Sample
 * @typedef {Record<string, Sample[]>} Samples
 * @typedef {{ min: number, max: number }} Times
 */

/** The line's own series, from which takeovers and revisions are marked. */
export const [EPOCH, REVISION] = ["line:epoch", "line:revision"];
const PATIENCE_MS = 20_000;
const LEAST_REFRESH_MS = 3000;

/**
 * The answer of whichever copy's history gives one.
 * @type {(line: Line, points: string[], times: Times, most?: number) => Promise<{ points: Samples, thinned?: true } | undefined>}
 */
export const askHistory = async (line, points, { min, max }, most) => {
  const recorded = points.filter((name) => !line.isUnrecorded(name));
  if (!recorded.length) return;
  const body = { points: recorded, from_ms: Math.floor(min), to_ms: Math.floor(max), max_samples: most };
  for (const copy of new Set([line.source, ...line.copies])) {
    if (!historyOf(line, copy)?.up) continue;
    const request = { body, patience: PATIENCE_MS };
    const answer = await call(line.roots[copy ?? ""], "/v1/history", request).catch(() => undefined);
    if (answer) return answer;
  }
};

/** @type {(line: Line) => boolean} */
export const keepsHistory = (line) => line.copies.some((copy) => historyOf(line, copy));

/** @type {(line: Line, copy: string | null) => { up: boolean } | undefined} */
const historyOf = (line, copy) =>
  line.saidBy(copy)?.status.adapters?.find((/** @type {{ kind: string }} */ { kind }) => kind === "history");

/** The samples for one view, which are fetched again as it moves. One call is under way at a time. */
export class Recollection {
  #line;
  #options;
  /** @type {Samples} */
  #points = {};
  #asked = { key: "", at: 0 };
  #isAsking = false;
  /** Whether the line keeps history, and none answered. */
  hasFailed = false;

  /**
   * Unless it `follows` the present, it is fetched only when the points or the length of the view change.
   * @param {Line} line
   * @param {{ most: number, follows: boolean }} options
   */
  constructor(line, options) {
    this.#line = line;
    this.#options = options;
  }

  /**
   * @param {string[]} names
   * @param {number} lengthMs
   * @param {number | null} end null for a view that ends now
   */
  async want(names, lengthMs, end) {
    const [key, age] = [String([names, lengthMs, end]), Date.now() - this.#asked.at];
    const hasMoved = this.#options.follows && end === null && age > lengthMs / 200;
    const isCurrent = key === this.#asked.key && !(age > LEAST_REFRESH_MS && (this.hasFailed || hasMoved));
    if (isCurrent || this.#isAsking || !names.length || !keepsHistory(this.#line)) return;
    this.#isAsking = true;
    const max = end ?? Date.now();
    const answer = await askHistory(this.#line, names, { min: max - lengthMs - 1000, max }, this.#options.most);
    this.#asked = { key, at: Date.now() };
    this.#points = answer?.points ?? {};
    [this.hasFailed, this.#isAsking] = [!answer, false];
    announce();
  }

  /**
   * The samples at which one of the line's own series took another value.
   * @param {string} name
   */
  changes(name) {
    const known = (this.#points[name] ?? []).filter(([, value]) => value !== null);
    return known.filter(([, value], at) => at > 0 && value !== known[at - 1][1]);
  }

  /**
   * Its samples up to where a page's own begin, and then those. As there, a stale value is not known.
   * @param {string} name
   * @param {Sample[]} seen
   * @returns {Sample[]}
   */
  before(name, seen) {
    const earlier = (this.#points[name] ?? []).filter(([time]) => !(time >= seen[0]?.[0]));
    /** @type {(sample: Sample) => Sample} */
    const known = ([time, value, quality]) => [time, quality === "stale" ? null : value, quality];
    return [...earlier.map(known), ...seen];
  }
}

/**
 * A row for each moment at which any of the points has a sample, with the values then in force.
 * @param {Samples} points
 */
export function asCsv(points) {
  const names = Object.keys(points);
  const samples = names.flatMap((name, column) => points[name].map((sample) => ({ column, sample })));
  samples.sort((a, b) => a.sample[0] - b.sample[0]);
  const cells = names.map(() => ",");
  const rows = [...Map.groupBy(samples, ({ sample }) => sample[0])].map(([time, changes]) => {
    for (const { column, sample } of changes) cells[column] = `${sample[1] ?? ""},${sample[2] ?? ""}`;
    return [new Date(time).toISOString(), ...cells];
  });
  const heading = ["time", ...names.flatMap((name) => [name, `${name} quality`])].map(text);
  return [heading, ...rows, ""].join("\r\n");
}

/**
 * A spreadsheet would run a cell that begins like a formula, so that gets an apostrophe.
 * @param {string} words
 */
const text = (words) => `"${/^\s*[=+\-@]/.test(words) ? "'" : ""}${words.replaceAll('"', '""')}"`;
