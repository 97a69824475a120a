// What became of a write after its copy took it. Control can take an order back, a motor may not
// start, an unsaved stop can outlast it, and a survivor's write is saved or beaten later.

import { number } from "../format.js";
import { PROMPTLY_MS, call } from "./api.js";
import { sleep } from "./tasks.js";

/**
 * @typedef {import("./line.js").Line} Line
 * @typedef {{ state: string, detail: string }} News
 * @typedef {{ value: number | null, in_use?: number, unsaved?: number, last_known?: number, version: string | null, quality: string }} Reading
 * @typedef {{ copy: string, points: Record<string, number>, versions?: Record<string, string>, saved: boolean }} Taken
 */

export const MOTOR_STATES = ["Stopped", "Running", "Starting", "Stopping", "Blocked", "Tripped"];
/** The states that show each command to have been carried out: stop, run and automatic. */
const OBEDIENT = [[0, 3, 4, 5], [1, 2], [0, 1, 2, 3, 4]];
const RUN = 1;
/** Longer than an order's usual deadline, after which control has either carried it out or taken it back. */
const FOLLOW_MS = 7000;
const LOOK_EVERY_MS = 200;

const SAVED = { state: "saved", detail: "A majority of the copies has it on disk." };
const UNSAVED = { state: "unsaved", detail: "It is in effect at the survivor, and is saved when a majority returns." };
const OVERRIDDEN = { state: "undone", detail: "It is saved, but a stop that was not saved still stands. Write it again to lift that." };

/** @type {(reading?: Reading) => number | null | undefined} */
const latest = (reading) => reading?.in_use ?? reading?.unsaved ?? reading?.value ?? reading?.last_known;

/** @type {(point: string) => string | undefined} */
export const motorCommandedBy = (point) => /^(.*)\.CMD$/.exec(point)?.[1];

/**
 * Yields what is known, again and again, until that is final.
 * @type {(line: Line, taken: Taken) => AsyncGenerator<News>}
 */
export async function* outcomes(line, taken) {
  const [[point, value]] = Object.entries(taken.points);
  const motor = motorCommandedBy(point);
  const names = [...Object.keys(taken.points), ...(motor ? [`${motor}.STATE`] : [])];
  const until = performance.now() + FOLLOW_MS;
  let [isSaved, hasObeyed] = [taken.saved, false];
  let readings = /** @type {Record<string, Reading>} */ ({});
  for (; ; await sleep(LOOK_EVERY_MS)) {
    const replaced = names.find((name) => isReplaced(taken, name, readings[name]));
    if (replaced) return yield await undone(line, replaced, latest(readings[replaced]), value === RUN && motor);
    if (names.some((name) => isOverridden(taken, name, readings[name]))) return yield OVERRIDDEN;
    isSaved ||= Object.keys(taken.points).every((name) => readings[name]?.quality === "good");
    const state = readings[`${motor}.STATE`];
    hasObeyed ||= !motor || (!["stale", "bad"].includes(state?.quality) && OBEDIENT[value].includes(latest(state) ?? -1));
    const isOverdue = performance.now() > until;
    yield hasObeyed ? (isSaved ? SAVED : UNSAVED) : awaitingMotor(isOverdue);
    if (isOverdue && isSaved && hasObeyed) return;
    // A survivor's write has no version, so another copy's older value would pass for a later one.
    readings = (await read(line, (taken.saved && line.source) || taken.copy, names)) ?? readings;
  }
}

/** @type {(line: Line, copy: string, points: string[]) => Promise<Record<string, Reading> | undefined>} */
async function read(line, copy, points) {
  const request = { body: { points }, patience: PROMPTLY_MS };
  return (await call(line.roots[copy], "/v1/read", request).catch(() => undefined))?.points;
}

/** @type {(taken: Taken, name: string, reading?: Reading) => boolean} */
function isReplaced({ points, versions, saved }, name, reading) {
  if (!reading || !(name in points) || latest(reading) === points[name]) return false;
  return !saved || (reading.version ?? "") > (versions?.[name] ?? "");
}

/** @type {(taken: Taken, name: string, reading?: Reading) => boolean} */
function isOverridden({ points, versions, saved }, name, reading) {
  if (!saved || reading?.in_use === undefined || !(name in points)) return false;
  return reading.version === versions?.[name] && reading.in_use !== points[name];
}

/** @type {(isOverdue: boolean) => News} */
const awaitingMotor = (isOverdue) =>
  isOverdue
    ? { state: "unknown", detail: "The line has the command, but the motor has not been seen to obey it." }
    : { state: "sending", detail: "Waiting for the motor." };

/** @type {(line: Line, point: string, value: number | null | undefined, motor: string | false | undefined) => Promise<News>} */
async function undone(line, point, value, motor) {
  const causes = "Control has taken it back, or another write has replaced it.";
  const programs = point.endsWith("-FAULT.CODE") ? await line.get("/v1/programs") : undefined;
  const stopped = programs?.find((/** @type {{ fault: string }} */ { fault }) => fault === point)?.stopped;
  if (!motor) return { state: "undone", detail: stopped ?? `${point} is now ${number(value)}. ${causes}` };
  const plates = await line.get(`/v1/faceplates?prefix=${encodeURIComponent(motor)}`);
  const plate = plates?.motors.find((/** @type {{ name: string }} */ { name }) => name === motor);
  const reasons = [
    plate?.first_out && `It is tripped (${plate.first_out}), and needs a reset.`,
    plate?.blocked_by.length > 0 && `It is blocked by ${plate.blocked_by.join(", ")}.`,
  ];
  return { state: "unstarted", detail: reasons.filter(Boolean).join(" ") || causes };
}
