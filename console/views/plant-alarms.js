// The alarms of every line, as one list.

import { count } from "../format.js";
import { allAlarms, byUrgency } from "../model/alarms.js";
import { survey } from "../model/plant.js";
import { repeat } from "../model/tasks.js";
import { alarmsPanel } from "./alarms.js";
import { notice } from "./frame.js";
import { Places } from "./places.js";

/** @typedef {import("../model/line.js").Line} Line */

const ASK_EVERY_MS = 700;
/** Each line's turn comes round in this time, unless copies are slow to answer. */
const FRESH_MS = 3000;
const AT_ONCE = 8;
const MOST_LISTED = 300;

/** @type {(line: Line) => boolean} */
const hasProcessAlarms = (line) => Object.values(line.overview?.process_alarms ?? {}).some(Boolean);

/** @type {(lines: Line[], signal: AbortSignal) => () => unknown} */
export function plantAlarmsPage(lines, signal) {
  const [answers, places] = [new Map(), new Places()];
  survey(lines, signal);
  for (let turn = 0; turn < AT_ONCE; turn++) {
    repeat(signal, ASK_EVERY_MS, async () => {
      for (const line of lines.filter((_, at) => at % AT_ONCE === turn)) {
        const answer = hasProcessAlarms(line) ? await line.get("/v1/alarms") : undefined;
        answers.set(line, answer && { answer, at: performance.now() });
      }
    });
  }
  /** @type {(line: Line) => boolean} */
  const isFresh = (line) => performance.now() - answers.get(line)?.at < FRESH_MS;
  /** @type {(line: Line) => boolean} */
  const isKnown = (line) => line.overview?.alarm_quality === "good" && (!hasProcessAlarms(line) || isFresh(line));

  return () => {
    const all = lines.flatMap((line) => allAlarms(line, { ...answers.get(line), isFresh: isFresh(line) })).sort(byUrgency);
    const unknown = lines.filter((line) => !isKnown(line) && !line.isForeign);
    const silent = unknown.filter((line) => line.hasBeenAsked && !line.overview).map((line) => line.name);
    const quality = unknown.length ? (unknown.some((line) => line.hasBeenAsked) ? "stale" : "pending") : "good";
    return [
      alarmsPanel(all.slice(0, MOST_LISTED), quality, places, { showsLines: true }),
      all.length > MOST_LISTED && notice(`and ${count(all.length - MOST_LISTED)} more`),
      silent.length > 0 && notice(`No copy answers, so the alarms are not known, on ${silent.join(", ")}`),
    ];
  };
}
