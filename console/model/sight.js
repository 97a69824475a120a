// What the operator saw of a point when they decided to change it. Their write is made only if that still holds.

import { number } from "../format.js";
import { call } from "./api.js";
import { isSurvivor } from "./delivery.js";

/**
 * @typedef {import("./line.js").Line} Line
 * @typedef {import("./outcomes.js").Reading} Reading
 * @typedef {{ unit: string, states?: Record<number, string> }} Field
 * @typedef {{ point: string, version: Promise<string | null | undefined>, field: Promise<Field | undefined> }} Sight
 */

/** By line and point: the version of this page's last saved write, which the page may not show yet. */
const own = /** @type {Map<string, string>} */ (new Map());

/**
 * A stop, a lock-out or a change to manual goes through, whatever anybody else has done.
 * @type {(point: string, value: number) => boolean}
 */
export const isStop = (point, value) => (value === 0 ? /\.(CMD|MODE)$/ : /(\.TRIP|-FAULT\.CODE)$/).test(point);

/**
 * A stream leaves out a write that keeps the value, so the version is read afresh. That counts if it has the value
 * which `live` shows, or if the page does not show the point.
 * @type {(line: Line, point: string, live?: import("./live.js").Live, field?: Field) => Sight}
 */
export function see(line, point, live, field) {
  const shown = live?.reading(point);
  const isShown = shown?.version !== undefined;
  const choose = (/** @type {Reading | undefined} */ fresh) =>
    (!isShown || (fresh?.value === shown.value && (fresh?.version ?? "") > (shown.version ?? "")) ? fresh : shown)?.version;
  const answer = read(line, point, false);
  // A copy that does not say which revision it runs cannot be told a unit either.
  const told = answer.then((it) => (it && !it.revision ? undefined : field));
  return { point, version: answer.then((it) => choose(it?.points[point])), field: told };
}

/**
 * The `as` of a write, with which the line refuses a number that was typed for another unit.
 * @type {(points: Record<string, number>, sight?: Sight) => Promise<Record<string, string> | undefined>}
 */
export async function units(points, sight) {
  const field = await sight?.field;
  return sight && field && { [sight.point]: field.unit || (field.states?.[points[sight.point]] ?? "") };
}

/**
 * The `as` of a force or of a batch's start. Until a line's upgrade is finished, a copy may refuse one.
 * @type {<T>(line: Line, units: T) => T | undefined}
 */
export function meantIn(line, units) {
  return line.revisions?.protocol >= FIRST_PROTOCOL_WITH_UNITS ? units : undefined;
}

const FIRST_PROTOCOL_WITH_UNITS = 15;

/**
 * The `if` of a write. A survivor can judge none, and must still be operated.
 * @type {(line: Line, sight?: Sight) => Promise<Record<string, string | null> | undefined>}
 */
export async function conditions(line, sight) {
  const seen = await sight?.version;
  if (!sight || seen === undefined || isSurvivor(line, line.source)) return undefined;
  const written = own.get(`${line.name} ${sight.point}`) ?? "";
  return { [sight.point]: written > (seen ?? "") ? written : seen };
}

/** @type {(line: Line, answer: { saved: boolean, versions: Record<string, string> }) => void} */
export function noteOwn(line, { saved, versions }) {
  if (saved) Object.entries(versions).forEach(([point, version]) => own.set(`${line.name} ${point}`, version));
}

/**
 * Says who got there first, as far as that can be told.
 * @type {(line: Line, sight: Sight, refusal: string) => Promise<string>}
 */
export async function present(line, { point }, refusal) {
  own.delete(`${line.name} ${point}`);
  const value = (await read(line, point, true))?.points[point].value;
  const now = value == null ? "" : `: ${point} is now ${number(value)}`;
  const who = /written by (.+)$/.exec(refusal)?.[1];
  return `${who ? `A write by ${who}` : "Somebody else, or control,"} got there first${now}. Yours was not made. Give it again if you still want it.`;
}

/** @type {(line: Line, point: string, confirm: boolean) => Promise<{ points: Record<string, Reading>, revision?: number } | undefined>} */
async function read(line, point, confirm) {
  const request = { body: { points: [point], confirm }, patience: undefined };
  return line.source ? call(line.roots[line.source], "/v1/read", request).catch(() => undefined) : undefined;
}
