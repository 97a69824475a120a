// Who changed what on the line, with its alarms, takeovers and revisions.

import { h } from "../dom.js";
import { count, plain, sentence, timeOfDay, words } from "../format.js";
import { announce, repeat } from "../model/tasks.js";
import { choice, link, panel, searchBox, symbol, table } from "./widgets.js";

const ASK_EVERY_MS = 2000;
const PATIENCE_MS = 10_000;
const TYPING_MS = 250;
/** Of a longer write only the first few points are shown. A search finds the others. */
const MOST_POINTS = 5;
const INCOMPLETE = "This copy is still comparing its records with the others, or is cut off from them";
const GROUPS = {
  All: [],
  Changes: ["write", "action", "force", "handover", "switch", "apply", "arbiter", "forbidden"],
  Alarms: ["alarm", "system_alarm", "acknowledgement"],
  Takeovers: ["takeover", "handover", "switch", "arbiter"],
  Revisions: ["revision", "apply"],
};

export function recordsPage(line, signal) {
  const query = { group: "All", tag: "", who: "", pages: [] };
  let [answer, isAnswered, asked, typing] = [undefined, true, 0];

  async function ask() {
    const { group, tag, who, pages } = query;
    const body = { kinds: GROUPS[group], tag: tag.trim() || null, who: who.trim() || null, before: pages.at(-1) };
    const [turn, copy] = [++asked, line.source ?? line.overview?.status.copy];
    const latest = await line.get("/v1/records", { copy, body, patience: PATIENCE_MS });
    if (turn !== asked) return;
    [answer, isAnswered] = [latest ?? answer, Boolean(latest)];
    announce();
  }
  function change(changes) {
    Object.assign(query, { pages: [] }, changes);
    [answer, asked] = [undefined, asked + 1];
    clearTimeout(typing);
    typing = setTimeout(ask, TYPING_MS);
  }
  repeat(signal, ASK_EVERY_MS, () => (answer && query.pages.length ? null : ask()));

  return () => {
    const turn = (label, pages) => h("button", { disabled: !pages, onclick: () => change({ pages }) }, label);
    const groups = Object.keys(GROUPS).map((group) => [group, group]);
    const tools = [
      answer && !isAnswered && h("span.flag", "stale"),
      answer?.incomplete && h("span.flag", { title: INCOMPLETE }, "incomplete"),
      choice(groups, query.group, (group) => change({ group })),
      searchBox("Tags that begin with", query.tag, (tag) => change({ tag })),
      searchBox("Who", query.who, (who) => change({ who })),
      turn("Newer", query.pages.length && query.pages.slice(0, -1)),
      turn("Older", answer?.next && [...query.pages, answer.next]),
    ];
    const rows = (answer?.records ?? []).map((record) => row(line, record, answer.states));
    const headings = ["Time", "Who", "Kind", "Tag", "What", "Outcome", "Copy"];
    return panel("Records", tools, h(".scroll", table(headings, rows, answer ? "No records match." : "Asking…")));
  };
}

function row(line, { id, unix_ms, who, from, kind, priority, tag, text, points = {}, outcome, copy }, states) {
  const written = Object.entries(points);
  const [shown, more] = [written.slice(0, MOST_POINTS), written.length - MOST_POINTS];
  const spell = (name, value) => (states?.[name]?.[value] ? words(states[name][value]) : plain(value));
  const change = ([name, { was, value }]) =>
    h("div", was === null ? "?" : spell(name, was), " → ", h("b", spell(name, value)));
  const isDoubtful = ["unknown", "unsaved"].includes(outcome);
  return h(
    "tr.record",
    { key: id, "data-kind": kind },
    h("td", timeOfDay(unix_ms)),
    h("td", { title: from }, who ?? "–"),
    h("td", words(kind), " ", priority && symbol(priority, text.startsWith("raised") ? "" : "past")),
    h(
      "td",
      tag,
      shown.map(([name]) => h("div", h("a", { href: link(line.name, "points", name) }, name))),
    ),
    h("td.text", text && sentence(text), shown.map(change), more > 0 && h(".muted", `and ${count(more)} more points`)),
    h("td", isDoubtful ? h("span.flag", outcome) : outcome && words(outcome)),
    h("td.muted", copy),
  );
}
