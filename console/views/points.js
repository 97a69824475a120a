// Search among all of a line's points. Only the rows that are shown are streamed.

import { h } from "../dom.js";
import { count, plural, range, words } from "../format.js";
import { Live } from "../model/live.js";
import { announce, persist } from "../model/tasks.js";
import { noSuchTag, waiting } from "./frame.js";
import { sparkline, trend } from "./trend.js";
import { choice, entry, link, panel, searchBox, table, value } from "./widgets.js";

const MOST_ROWS = 100;
const KINDS = [["", "All"], ...["measured", "written", "computed", "actuator"].map((kind) => [kind, words(kind)])];

/** All that can be read, by tag. */
export function readablesIn(catalog) {
  const actuators = catalog.actuators.map((it) => ({ ...it, kind: "actuator", unit: "%", min: 0, max: 100 }));
  // A point hides an actuator of its name.
  const all = new Map([...actuators, ...catalog.points, ...catalog.alarm_counts].map((it) => [it.name, it]));
  const sorted = [...all.values()].sort((a, b) => (a.name < b.name ? -1 : 1));
  return new Map(sorted.map((point) => [point.name, { ...point, point: point.name }]));
}

export function pointsPage(line, signal, query) {
  const live = new Live(line, signal);
  let points, found;
  Object.assign(query, { text: "", kind: "", ...query });
  // The first match stays the chosen one until the search changes, whatever a revision adds or removes.
  const search = (change) => {
    found = matches([...points.values()], Object.assign(query, change));
    query.first = (!change && query.first) || found[0]?.name;
  };
  persist(signal, () => line.catalog()).then((catalog) => {
    if (!catalog) return;
    points = readablesIn(catalog);
    search();
    announce();
  });

  return (tag) => {
    if (!points) return waiting("Fetching the catalog…");
    const shown = found.slice(0, MOST_ROWS);
    if (!tag || (points.has(tag) && !found.includes(points.get(tag)))) tag = query.first;
    const chosen = points.get(tag);
    live.want(
      [...shown, chosen]
        .filter(Boolean)
        .map(({ name }) => name)
        .sort(),
    );
    const tools = [
      choice(KINDS, query.kind, (kind) => search({ kind })),
      searchBox("Search, such as r07 tt or R0?-FIC*.SP", query.text, (text) => search({ text })),
    ];
    const rows = shown.map((point) => row(line, live, point, point === chosen));
    const more =
      found.length > MOST_ROWS && h("p.empty", `and ${count(found.length - MOST_ROWS)} more; narrow the search`);
    const list = h(
      ".scroll",
      table(["Tag", "Kind", "Value>", "Last minute", "Span>"], rows, "No point matches."),
      more,
    );
    return h(
      ".points",
      panel(`${count(found.length)} of ${plural(points.size, "point")}`, tools, list),
      chosen ? pointDetail(line, live, chosen) : tag && noSuchTag(line, tag),
    );
  };
}

/** Every word must occur in the tag or its description, in any case. `*` and `?` are wildcards. */
function matches(points, { text, kind }) {
  const pattern = (word) =>
    word
      .replace(/[^\w*?]/g, "\\$&")
      .replace(/\*+/g, ".*")
      .replaceAll("?", ".");
  const patterns = text
    .split(/\s+/)
    .filter(Boolean)
    .map((word) => new RegExp(pattern(word), "i"));
  const isIn = ({ name, description = "" }) => (word) => word.test(name) || word.test(description);
  return points.filter((point) => (!kind || point.kind === kind) && patterns.every(isIn(point)));
}

function row(line, live, point, isChosen) {
  return h(
    "tr",
    { key: point.name, "aria-current": isChosen && "true" },
    h("td.tag", h("a", { href: link(line.name, "points", point.name) }, point.name), " ", h("span.muted", point.description)),
    h("td.muted", point.kind),
    h("td.number", value(live, point)),
    h("td", sparkline(live, [{ field: point, style: "pv" }])),
    h("td.number.muted", range(point)),
  );
}

export function pointDetail(line, live, point) {
  return h(
    ".stack",
    { key: point.name },
    point.kind === "written" && panel(`Write ${point.name}`, null, entry(line, live, point)),
    trend(line, live, [point.name, point.description].filter(Boolean).join(": "), [[{ field: point, style: "pv" }]]),
  );
}
