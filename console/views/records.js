// Who changed what, with the line's alarms, takeovers and revisions.

import { h } from "../dom.js";
import { count, number as digits, sentence, timeOfDay, words } from "../format.js";
import { call } from "../model/api.js";
import { announce, repeat } from "../model/tasks.js";
import { choice, flag, panel, searchBox, symbol, table } from "./widgets.js";

/**
 * @typedef {import("../model/line.js").Line} Line
 * @typedef {{ unix_ms: number, series: string, number: number, kind: string, who?: string, from?: string, subject?: string,
 *   text?: string, priority?: string, more?: number, points?: Record<string, { was: number, value: number, words?: string }> }} Entry
 */

const ASK_EVERY_MS = 1000;
const SHOWN = 200;
const POINTS_SHOWN = 12;
/** @type {Record<string, string[]>} */
const KINDS = {
  All: [],
  Changes: ["write", "action", "order"],
  Forces: ["force"],
  Alarms: ["alarm", "acknowledgement", "shelving"],
  "Takeovers and revisions": ["takeover", "revision"],
};

/** @type {(line: Line, signal: AbortSignal, chosen: { prefix?: string, kind?: string }) => () => unknown} */
export function recordsPage(line, signal, chosen) {
  const query = () => JSON.stringify({ prefix: chosen.prefix?.trim(), kinds: KINDS[chosen.kind ?? "All"], limit: SHOWN });
  /** A copy that has been replaced lacks the older records, so every copy is asked. */
  const answers = /** @type {Map<string, { asked: string, records: Entry[] }>} */ (new Map());
  for (const copy of line.copies) {
    repeat(signal, ASK_EVERY_MS, async () => {
      const asked = query();
      const request = { body: JSON.parse(asked), patience: undefined };
      const answer = await call(line.roots[copy], "/v1/records", request).catch(() => undefined);
      if (answer) answers.set(copy, { asked, records: answer.records });
      else answers.delete(copy);
      announce();
    });
  }

  return () => {
    const current = [...answers.values()].filter(({ asked }) => asked === query());
    const each = new Map(current.flatMap(({ records }) => records).map((entry) => [keyOf(entry), entry]));
    const entries = [...each.values()].sort((a, b) => b.unix_ms - a.unix_ms || b.number - a.number).slice(0, SHOWN);
    const { prefix = "", kind = "All" } = chosen;
    const tools = [
      flag(answers.size || !line.hasBeenAsked ? "good" : "stale"),
      choice(Object.keys(KINDS).map((name) => [name, name]), kind, (/** @type {string} */ name) => (chosen.kind = name)),
      searchBox("Tags that begin with", prefix, (/** @type {string} */ typed) => (chosen.prefix = typed)),
    ];
    const nothing = current.length ? "Nothing of this kind has been recorded." : "Asking the copies…";
    return panel("Records", tools, h(".scroll", table(["Time", "Kind", "Who", "Subject", "What"], entries.map(row), nothing)));
  };
}

/** @type {(entry: Entry) => string} */
const keyOf = ({ unix_ms, series, number }) => `${unix_ms} ${series} ${number}`;

/** @type {(entry: Entry) => object} */
function row({ unix_ms, kind, who, from, subject, text, priority, points = {}, more = 0 }) {
  const changes = Object.entries(points).slice(0, POINTS_SHOWN);
  const rest = Object.keys(points).length - changes.length + more;
  const values = changes.map(([, { was, value, words }]) =>
    h("div", `${digits(was)} → `, h("b", digits(value)), words && ` (${words})`),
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
