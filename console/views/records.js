// Who changed what, with the line's alarms, takeovers and revisions.

import { h } from "../dom.js";
import { count, number as digits, sentence, timeOfDay, unit as symbolOf, words } from "../format.js";
import { call } from "../model/api.js";
import { announce, repeat } from "../model/tasks.js";
import { choice, flag, panel, searchBox, symbol, table } from "./widgets.js";

/**
 * @typedef {import("../model/line.js").Line} Line
 * @typedef {{ unix_ms: number, series: string, number: number, kind: string, who?: string, from?: string, subject?: string,
 *   text?: string, priority?: string, more?: number, points?: Record<string, { was: number, value: number, unit?: string, words?: string }> }} Entry
 */

const ASK_EVERY_MS = 1000;
const CLOCKS_AGREE_MS = 2000;
const SHOWN = 200;
const POINTS_SHOWN = 12;
/** @type {Record<string, string[]>} */
const KINDS = {
  All: [],
  Changes: ["write", "action", "order", "formula"],
  Forces: ["force"],
  Alarms: ["alarm", "acknowledgement", "shelving"],
  "Takeovers and revisions": ["takeover", "revision"],
};

/** @type {(line: Line, signal: AbortSignal, chosen: { prefix?: string, kind?: string }) => () => unknown} */
export function recordsPage(line, signal, chosen) {
  const query = () => JSON.stringify({ prefix: chosen.prefix?.trim(), kinds: KINDS[chosen.kind ?? "All"], limit: SHOWN });
  /** A copy that has been replaced lacks the older records, so every copy is asked. */
  const answers = /** @type {Map<string, { asked: string, records: Entry[], incomplete: boolean, truncated: boolean }>} */ (new Map());
  for (const copy of line.copies) {
    repeat(signal, ASK_EVERY_MS, async () => {
      const asked = query();
      const request = { body: JSON.parse(asked), patience: undefined };
      const answer = await call(line.roots[copy], "/v1/records", request).catch(() => undefined);
      if (answer) answers.set(copy, { asked, ...answer });
      else answers.delete(copy);
      announce();
    });
  }

  return () => {
    const current = [...answers.values()].filter(({ asked }) => asked === query());
    const entries = merged(current, line.now);
    const mayLack = current.length > 0 && current.every(({ incomplete }) => incomplete);
    const { prefix = "", kind = "All" } = chosen;
    const tools = [
      current.some(({ truncated }) => truncated) && h("span.muted", `Only the newest ${SHOWN}`),
      flag(answers.size || !line.hasBeenAsked ? "good" : "stale"),
      flag(mayLack ? "incomplete" : "good"),
      choice(Object.keys(KINDS).map((name) => [name, name]), kind, (/** @type {string} */ name) => (chosen.kind = name)),
      searchBox("Tags that begin with", prefix, (/** @type {string} */ typed) => (chosen.prefix = typed)),
    ];
    const none = mayLack
      ? "None was found, but some may be missing: no copy is sure that it has all."
      : "Nothing of this kind has been recorded.";
    const nothing = current.length ? none : "Asking the copies…";
    return panel("Records", tools, h(".scroll", table(["Time", "Kind", "Who", "Subject", "What"], entries.map(row), nothing)));
  };
}

/** @type {(entry: Entry) => string} */
const keyOf = ({ unix_ms, series, number }) => `${unix_ms} ${series} ${number}`;

/** @type {(a: Entry, b: Entry) => number} */
const byPlace = (a, b) => a.unix_ms - b.unix_ms || a.series.localeCompare(b.series) || a.number - b.number;

/**
 * As `RecordQuery::merge`: each answer keeps its order, since its copy knows when a misdated record came.
 * @type {(answers: { records: Entry[], incomplete: boolean }[], now: number) => Entry[]}
 */
function merged(answers, now) {
  const rests = answers.map(({ records, incomplete }) => ({ incomplete, left: new Map(records.map((it) => [keyOf(it), it])) }));
  const isPast = (/** @type {Entry | undefined} */ it) => it !== undefined && it.unix_ms <= now + CLOCKS_AGREE_MS;
  const entries = [];
  while (entries.length < SHOWN) {
    const pastIsDue = rests.some(({ incomplete, left }) => !incomplete && isPast(left.values().next().value));
    const heads = rests.flatMap(({ incomplete, left }) => {
      const [entry] = left.values();
      if (!entry) return [];
      const key = keyOf(entry);
      const isNext = rests.every((it) => it.incomplete || !it.left.has(key) || it.left.keys().next().value === key);
      return { entry, merit: 2 * Number(isNext) + Number(isPast(entry) || !(incomplete || pastIsDue)) };
    });
    const [best] = heads.sort((a, b) => b.merit - a.merit || byPlace(b.entry, a.entry));
    if (!best) break;
    entries.push(best.entry);
    for (const { left } of rests) left.delete(keyOf(best.entry));
  }
  return entries;
}

/** @type {(entry: Entry) => object} */
function row({ unix_ms, kind, who, from, subject, text, priority, points = {}, more = 0 }) {
  const changes = Object.entries(points).slice(0, POINTS_SHOWN);
  const rest = Object.keys(points).length - changes.length + more;
  const values = changes.map(([, { was, value, unit, words }]) =>
    h("div", `${digits(was)} → `, h("b", digits(value)), unit && ` ${symbolOf({ unit })}`, words && ` (${words})`),
  );
  return h(
    "tr",
    { style: "vertical-align:top" },
    h("td", timeOfDay(unix_ms)),
    h("td", words(kind), " ", priority && symbol(priority, "past")),
    h("td", { title: from }, who),
    h("td", subject ?? changes.map(([tag]) => h("div", tag))),
    h("td.text", text && sentence(text), values, rest > 0 && h(".muted", `and ${count(rest)} more`)),
  );
}
