// Search among all of a line's points. Only the rows that are shown are streamed.

import { h } from "../dom.js";
import { count, plural, words } from "../format.js";
import { actuatorsOf } from "../model/line.js";
import { Live } from "../model/live.js";
import { write } from "../model/orders.js";
import { announce, persist } from "../model/tasks.js";
import { notice } from "./frame.js";
import { sparkline, trend } from "./trend.js";
import { about, choice, entry, guarded, link, panel, receipt, searchBox, table, value } from "./widgets.js";

const MOST_ROWS = 100;
const KINDS = [["", "All"], ...["measured", "written", "computed", "actuator"].map((kind) => [kind, words(kind)])];

/** The points in which the alarm journal is kept mean nothing to a person, so they are listed last. */
const isInternal = ({ name }) => /^JOURNAL\.|-BATCH\.(LINE|TIME|WHAT|VALUE|BY)\d+$/.test(name);

export function pointsPage(line, signal) {
  const live = new Live(line, signal);
  let points, found;
  const query = { text: "", kind: "" };
  const search = (change) => (found = matches([...points.values()], Object.assign(query, change)));
  persist(signal, () => line.catalog()).then((catalog) => {
    if (!catalog) return;
    const sorted = [...catalog.points, ...actuatorsOf(catalog)].sort((a, b) => isInternal(a) - isInternal(b) || (a.name < b.name ? -1 : 1));
    points = new Map(sorted.map((point) => [point.name, { ...point, point: point.name }]));
    search({});
    announce();
  });

  return (tag) => {
    if (!points) return notice("Fetching the catalog…");
    const shown = found.slice(0, MOST_ROWS);
    const chosen = points.get(tag) ?? shown[0];
    live.want(
      [...shown, chosen]
        .filter(Boolean)
        .map(({ name }) => name)
        .sort(),
    );
    const tools = [
      choice(KINDS, query.kind, (kind) => search({ kind })),
      searchBox("Search, such as r07 jacket or R0?-FIC*.SP", query.text, (text) => search({ text })),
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
      panel(`${count(found.length)} of ${plural(points.size, "tag")}`, tools, list),
      chosen && pointDetail(line, live, chosen),
    );
  };
}

/** Every word must occur in the tag or the description, in any case. `*` and `?` are wildcards. */
export function matches(points, { text, kind }) {
  const pattern = (word) =>
    word
      .replace(/[^\w*?]/g, "\\$&")
      .replace(/\*+/g, ".*")
      .replaceAll("?", ".");
  const patterns = text
    .split(/\s+/)
    .filter(Boolean)
    .map((word) => new RegExp(pattern(word), "i"));
  const has = ({ name, description }) => patterns.every((word) => word.test(name) || word.test(description ?? ""));
  return points.filter((point) => (!kind || point.kind === kind) && has(point));
}

function row(line, live, point, isChosen) {
  return h(
    "tr",
    { key: point.name, "aria-current": isChosen && "true" },
    h("td", h("a", { href: link(line.name, "points", point.name) }, point.name), about(point)),
    h("td.muted", point.kind),
    h("td.number", value(live, point)),
    h("td", sparkline(live, [{ field: point, style: "pv" }])),
    h("td.number.muted", `${+point.min.toPrecision(4)} to ${+point.max.toPrecision(4)}`),
  );
}

export function pointDetail(line, live, point) {
  return h(
    ".stack",
    { key: point.name },
    trend(line, live, point.name, [[{ field: point, style: "pv" }]]),
    point.kind === "written" &&
      panel("Write", null, point.states && states(line, live, point), entry(line, point), receipt(line, point.name)),
  );
}

/** One of these may start a motor, so each asks for a second click. */
function states(line, live, { name, states }) {
  const button = ([value, state]) =>
    guarded(`${name} ${value}`, words(state), () => write(line, name, { [name]: Number(value) }), {
      "aria-pressed": String(Number(value) === live.reading(name).value),
    });
  return h(".choice.states", Object.entries(states).map(button));
}
