// Who has changed the line's file, when and how, and which revision each node runs.

import { h } from "../dom.js";
import { sentence, timeOfDay } from "../format.js";
import { announce, repeat } from "../model/tasks.js";
import { panel, symbol, table } from "./widgets.js";

const ASK_EVERY_MS = 2000;

export function revisionsPage(line, signal) {
  // A copy keeps only its last few, and none from before it lost its disk.
  const known = new Map();
  for (const copy of line.copies) {
    repeat(signal, ASK_EVERY_MS, async () => {
      for (const entry of (await line.get("/v1/revisions", { copy })) ?? []) known.set(entry.number, entry);
      announce();
    });
  }
  return () => {
    const rows = [...known.values()].sort((a, b) => b.number - a.number).map((entry) => row(line, entry));
    const how = h("span.muted", "made with ", h("code", "baton apply"), ", undone with ", h("code", "baton rollback"));
    return h(
      ".stack.revisions",
      panel("Running now", null, h(".chips", nodes(line))),
      panel("Revisions", how, table(["Revision>", "When", "Who", "What changed"], rows, "No copy has answered yet.")),
    );
  };
}

function nodes(line) {
  const copies = line.copies.map((name) => ({ name, revision: line.saidBy(name)?.status.revision }));
  const gateways = line.overview?.status.gateways ?? [];
  const chip = ({ name, revision }) =>
    h(
      "span.chip",
      { class: revision == null && "silent", "data-node": name },
      revision < line.revision && revision != null && symbol("low"),
      `${name}: ${revision ?? "not known"}`,
    );
  return [...copies, ...gateways].map(chip);
}

function row(line, { number, author, unix_ms, note, changes }) {
  const why = number === 1 ? "The file that the line began with" : note && sentence(note);
  return h(
    "tr",
    { key: number, "aria-current": number === line.revision && "true" },
    h("td.number", h("b", number)),
    h("td", unix_ms ? timeOfDay(unix_ms) : "–"),
    h("td", author || "–"),
    h(
      "td.text",
      why && h("b", why),
      changes.map((change) => h("div", sentence(change))),
    ),
  );
}
