// The alarms of every line, as one list.

import { h } from "../dom.js";
import { count, plural } from "../format.js";
import { allAlarms, byUrgency } from "../model/alarms.js";
import { linesMatching, survey } from "../model/plant.js";
import { inTurns, shortestRound } from "../model/turns.js";
import { alarmsPanel } from "./alarms.js";
import { notice } from "./frame.js";
import { Places } from "./places.js";
import { searchBox } from "./widgets.js";

/** @typedef {import("../model/line.js").Line} Line */

const ASK_EVERY_MS = 700;
/** An answer is stale after so many rounds. */
const FRESH_ROUNDS = 4;
const MOST_LISTED = 300;

/** @type {(line: Line) => boolean} */
const hasProcessAlarms = (line) => Object.values(line.overview?.process_alarms ?? {}).some(Boolean);

/** @type {(lines: Line[], signal: AbortSignal, chosen: { filter?: string }) => () => unknown} */
export function plantAlarmsPage(lines, signal, chosen) {
  const [answers, freshMs] = [new Map(), FRESH_ROUNDS * shortestRound(lines, ASK_EVERY_MS)];
  let places = new Places();
  survey(lines, signal);
  inTurns(lines, signal, ASK_EVERY_MS, async (line) => {
    const answer = hasProcessAlarms(line) ? await line.get("/v1/alarms") : undefined;
    answers.set(line, answer && { answer, at: performance.now() });
  });
  const search = (/** @type {string} */ filter) => ([chosen.filter, places] = [filter, new Places()]);
  /** @type {(line: Line) => boolean} */
  const isFresh = (line) => performance.now() - answers.get(line)?.at < freshMs;
  /** @type {(line: Line) => boolean} */
  const isKnown = (line) => line.overview?.alarm_quality === "good" && (!hasProcessAlarms(line) || isFresh(line));

  return () => {
    /** @type {Set<Line>} */
    const wanted = new Set(linesMatching(lines, chosen.filter ?? ""));
    const every = lines.flatMap((line) => allAlarms(line, { ...answers.get(line), isFresh: isFresh(line) }));
    const all = every.filter(({ line }) => wanted.has(line)).sort(byUrgency);
    const hidden = every.length > all.length && h("span.flag", `${plural(every.length - all.length, "alarm")} hidden`);
    const tools = [hidden, searchBox("Filter by line", chosen.filter ?? "", search)];
    const unknown = [...wanted].filter((line) => !isKnown(line) && !line.isForeign);
    const silent = unknown.filter((line) => line.hasBeenAsked && !line.overview).map((line) => line.name);
    const quality = unknown.length ? (unknown.some((line) => line.hasBeenAsked) ? "stale" : "pending") : "good";
    return [
      alarmsPanel(all.slice(0, MOST_LISTED), quality, places, { showsLines: true, tools }),
      !wanted.size && notice("No line matches that."),
      all.length > MOST_LISTED && notice(`and ${count(all.length - MOST_LISTED)} more`),
      silent.length > 0 && notice(`No copy answers, so the alarms are not known, on ${silent.join(", ")}`),
    ];
  };
}
