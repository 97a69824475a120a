// What the line's history has of some points. A line may keep none, and then this is always empty.

import { call } from "./api.js";
import { announce } from "./tasks.js";

/**
 * @typedef {import("./line.js").Line} Line
 * @typedef {[time: number, value: number | null, quality?: string, isKept?: boolean]} Sample
 * @typedef {Record<string, Sample[]>} Samples
 * @typedef {{ points: Samples, units?: Record<string, [number, string | null][]>, thinned?: true, incomplete?: true,
 *   states?: Record<string, [number, Record<number, string>][]> }} Answer
 * @typedef {{ min: number, max: number }} Times
 */

/** The line's own series, from which takeovers and revisions are marked. */
export const [EPOCH, REVISION] = ["line:epoch", "line:revision"];
const PATIENCE_MS = 20_000;
const LEAST_REFRESH_MS = 3000;

/**
 * The answer of whichever copy's history gives a whole one, or else any.
 * @type {(line: Line, points: string[], times: Times, most?: number) => Promise<Answer | undefined>}
 */
export const askHistory = async (line, points, { min, max }, most) => {
  const recorded = points.filter((name) => !line.isUnrecorded(name));
  if (!recorded.length) return;
  const body = { points: recorded, from_ms: Math.floor(min), to_ms: Math.floor(max), max_samples: most };
  let partial;
  for (const copy of new Set([line.source, ...line.copies])) {
    // One that is still fetching the past is not up, but says so, and answers.
    const { up, trouble } = historyOf(line, copy) ?? {};
    if (!up && !trouble) continue;
    const request = { body, patience: PATIENCE_MS };
    const answer = await call(line.roots[copy ?? ""], "/v1/history", request).catch(() => undefined);
    if (answer && !answer.incomplete) return answer;
    partial ??= answer;
  }
  return partial;
};

/**
 * The unit that a point had at a time, if its history says.
 * @type {(answer: Answer | undefined, name: string, time: number) => string | undefined}
 */
export const unitAt = (answer, name, time) => answer?.units?.[name]?.findLast(([from]) => from <= time)?.[1] ?? undefined;

/**
 * The names that a point's values had at a time, if its history says.
 * @type {(answer: Answer | undefined, name: string, time: number) => Record<number, string> | undefined}
 */
export const statesAt = (answer, name, time) => answer?.states?.[name]?.findLast(([from]) => from <= time)?.[1];

/** @type {(line: Line) => boolean} */
export const keepsHistory = (line) => line.copies.some((copy) => historyOf(line, copy));

/** @type {(line: Line, copy: string | null) => { up: boolean, trouble?: string } | undefined} */
const historyOf = (line, copy) =>
  line.saidBy(copy)?.status.adapters?.find((/** @type {{ kind: string }} */ { kind }) => kind === "history");

/** The samples for one view, which are fetched again as it moves. One call is under way at a time. */
export class Recollection {
  #line;
  #options;
  /** @type {Answer | undefined} */
  #answer;
  #asked = { key: "", at: 0, until: 0 };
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
    const [key, age] = [String([names, lengthMs, end]), performance.now() - this.#asked.at];
    const hasMoved = this.#options.follows && end === null && age > lengthMs / 200;
    const isCurrent = key === this.#asked.key && !(age > LEAST_REFRESH_MS && (this.hasFailed || hasMoved));
    if (isCurrent || this.#isAsking || !names.length || !keepsHistory(this.#line)) return;
    this.#isAsking = true;
    const max = end ?? this.#line.now;
    const answer = await askHistory(this.#line, names, { min: max - lengthMs - 1000, max }, this.#options.most);
    this.#asked = { key, at: performance.now(), until: max };
    this.#answer = answer;
    [this.hasFailed, this.#isAsking] = [!answer, false];
    announce();
  }

  /**
   * What the trends of these fields lack, in words.
   * @param {{ point: string, unit: string }[]} fields
   */
  warnings(fields) {
    const others = fields.flatMap(({ point, unit }) => this.#answer?.units?.[point]?.filter(([, it]) => it && it !== unit) ?? []);
    const earlier = others.length > 0 && `the past in ${others[0][1]} is only in the CSV`;
    const keepsNone = this.#line.isLive && !keepsHistory(this.#line) && "no history is kept";
    return [keepsNone, this.hasFailed && "no history answers", this.#answer?.incomplete && "history is missing", earlier].flatMap((it) => it || []);
  }

  /**
   * The samples at which one of the line's own series took another value.
   * @param {string} name
   */
  changes(name) {
    const known = (this.#answer?.points[name] ?? []).filter(([, value]) => value !== null);
    return known.filter(([, value], at) => at > 0 && value !== known[at - 1][1]);
  }

  /**
   * The samples that a page has `seen`, with ours before them and wherever it knew no value. As there, a stale value
   * is not known. Nor can one in an earlier unit be drawn on the same scale.
   * @param {{ point: string, unit: string }} field
   * @param {Sample[]} seen
   * @returns {Sample[]}
   */
  around({ point, unit }, seen) {
    /** @type {(sample: Sample) => Sample} */
    const drawn = ([time, value, quality]) => {
      const isKnown = quality !== "stale" && (unitAt(this.#answer, point, time) ?? unit) === unit;
      return [time, isKnown ? value : null, quality, true];
    };
    /** @type {(min: number, next?: number) => Sample[]} */
    const kept = (min, next = Infinity) => {
      const max = Math.min(next - 1, this.#asked.until);
      const known = min < max ? within(this.#answer?.points[point] ?? [], { min, max }).map(drawn) : [];
      return known.length && next - max > LEAST_REFRESH_MS ? [...known, [max, null]] : known;
    };
    const filled = seen.flatMap((sample, at) => [sample, ...(sample[1] === null ? kept(sample[0], seen[at + 1]?.[0]) : [])]);
    return [...kept(-Infinity, seen[0]?.[0]), ...filled];
  }
}

/**
 * The samples of these times, from the one that was in force at their start.
 * @type {(samples: Sample[], times: Times) => Sample[]}
 */
export function within(samples, { min, max }) {
  const lastBy = (/** @type {number} */ moment) => samples.findLastIndex(([time]) => time <= moment);
  const inView = samples.slice(Math.max(0, lastBy(min)), lastBy(max) + 1);
  return inView.map((sample) => (sample[0] < min ? /** @type {Sample} */ (sample.with(0, min)) : sample));
}

/**
 * A row for each moment at which any of the points has a sample, with the values then in force.
 * @param {Samples} points
 * @param {(name: string, time: number, value: number | null) => string} unitOf its unit, or the name of its value
 */
export function asCsv(points, unitOf = () => "") {
  const names = Object.keys(points);
  const samples = names.flatMap((name, column) => points[name].map((sample) => ({ column, sample })));
  samples.sort((a, b) => a.sample[0] - b.sample[0]);
  const cells = names.map(() => ",,");
  const rows = [...Map.groupBy(samples, ({ sample }) => sample[0])].map(([time, changes]) => {
    for (const { column, sample } of changes) {
      const [name, [, value, quality]] = [names[column], sample];
      cells[column] = String([value, quality, text(unitOf(name, time, value))]);
    }
    return [new Date(time).toISOString(), ...cells];
  });
  const heading = ["time", ...names.flatMap((name) => [name, `${name} quality`, `${name} unit`])].map(text);
  return [heading, ...rows, ""].join("\r\n");
}

/**
 * A spreadsheet would run a cell that begins like a formula, so that gets an apostrophe.
 * @param {string} words
 */
export const text = (words) => `"${/^\s*[=+\-@]/.test(words) ? "'" : ""}${words.replaceAll('"', '""')}"`;
