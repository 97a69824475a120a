// Any points together, each on a scale of its own. The address names them, so a trend can be kept or sent.

import { h } from "../dom.js";
import { Live } from "../model/live.js";
import { announce, persist } from "../model/tasks.js";
import { notice } from "./frame.js";
import { matches } from "./points.js";
import { trend } from "./trend.js";
import { link, panel, searchBox } from "./widgets.js";

const MOST_PENS = 8;
const MOST_OFFERED = 24;

export function trendsPage(line, signal) {
  const live = new Live(line, signal);
  let [points, text, found] = [null, "", []];
  persist(signal, () => line.catalog()).then((catalog) => {
    points = catalog && new Map(catalog.points.map((point) => [point.name, { ...point, point: point.name }]));
    announce();
  });
  const search = (words) => {
    text = words;
    found = text.trim() ? matches([...points.values()], { text }).slice(0, MOST_OFFERED) : [];
  };

  return (tags = "") => {
    if (!points) return notice("Fetching the catalog…");
    const names = [...new Set(tags.split(","))].filter((name) => points.has(name)).slice(0, MOST_PENS);
    live.want(names);
    const to = (names) => link(line.name, "trends", names.join(","));
    const remove = (name) =>
      h(
        "a",
        { href: to(names.filter((other) => other !== name)), "aria-current": "true", "aria-label": `Remove ${name}` },
        `${name} ×`,
      );
    const offered = found.filter(({ name }) => names.length < MOST_PENS && !names.includes(name));
    const pens = h(
      "nav.units",
      searchBox("Add a point, such as r01 tt2", text, search),
      names.map(remove),
      offered.map(({ name }) => h("a", { href: to([...names, name]) }, name)),
    );
    const panes = names.map((name) => [{ label: name, field: points.get(name), style: "pv" }]);
    const nothing = () => panel("Trend", null, notice(`Search for up to ${MOST_PENS} points, and choose them.`));
    return [pens, h(".trends", names.length ? trend(line, live, "Trend", panes) : nothing())];
  };
}
