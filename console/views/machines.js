// The machines and networks that lines run on, and what one more failure would stop.

import { h } from "../dom.js";
import { byName, plural, sentence } from "../format.js";
import { panel, symbol, table } from "./widgets.js";

/**
 * @typedef {{ node: string, does: string }} Work
 * @typedef {{ name: string, nodes: string[], silent: string[], drained: string[], work: Work[], loss: string, why: ?string }} Machine
 * @typedef {{ network: number, silent: unknown[], absent: string[] }} Network
 * @typedef {{ machines: Machine[], networks?: Network[] }} Status
 */

const MOST_SHOWN = 12;
/** From the worst: what each loss does to a line. */
const LOSSES = Object.entries({ stops_line: "Stop", stops_actuators: "Stop actuators of", pause: "Pause" });

/**
 * For one line.
 * @param {Status} status
 */
export function machinesOfLine(status) {
  const rows = shared([status]).map((views) => {
    const [{ name, nodes, why }] = views;
    const cost = h("td.text", loss(views, () => "the line"), why && h("small", sentence(why)));
    return h("tr", { key: name }, h("td", h("b", name)), state(views), h("td", nodes.join(" ")), cost);
  });
  return view(["Name", "State", "Nodes", "Its loss would"], rows, networks([status], () => h("td")));
}

/**
 * For the whole plant.
 * @param {Status[]} statuses
 */
export function machinesOfPlant(statuses) {
  const rows = shared(statuses).map((views) => {
    const cost = h("td.text", loss(views, (lines) => plural(lines, "line")));
    return h("tr", { key: views[0].name }, h("td", h("b", views[0].name)), state(views), cost);
  });
  return view(["Name", "State", "Its loss would"], rows, networks(statuses, () => null));
}

/**
 * A line of which no copy answers any more. Its machines must not look the better for that.
 * @param {Status} status
 * @returns {Status}
 */
export const silenced = ({ machines }) => ({ machines: machines.map((it) => ({ ...it, silent: it.nodes, loss: "" })) });

/**
 * @param {string[]} headings
 * @param {unknown[]} machines
 * @param {unknown[]} networks
 */
function view(headings, machines, networks) {
  const rows = [...machines.slice(0, MOST_SHOWN), ...networks];
  const rest = machines.length > MOST_SHOWN && h("small", `baton status lists ${machines.length - MOST_SHOWN} more`);
  const title = networks.length ? "Machines and networks" : "Machines";
  return rows.length > 0 && panel(title, rest, table(headings, rows, ""));
}

/**
 * Each machine as every line sees it, those with silent nodes first if not all can be shown. There are none if no
 * two nodes share one.
 * @param {Status[]} statuses
 */
function shared(statuses) {
  const all = statuses.flatMap(({ machines }) => machines);
  const grouped = [...Map.groupBy(all, ({ name }) => name).values()].sort((a, b) => byName(a[0].name, b[0].name));
  if (grouped.length > MOST_SHOWN) grouped.sort((a, b) => total(b, "silent") - total(a, "silent"));
  return grouped.some((views) => total(views, "nodes") > 1) ? grouped : [];
}

/**
 * @param {Machine[]} views
 * @param {"nodes" | "silent" | "drained"} which
 */
function total(views, which) {
  return views.reduce((sum, machine) => sum + machine[which].length, 0);
}

/** @param {Machine[]} views */
function state(views) {
  const silent = total(views, "silent");
  if (silent === total(views, "nodes")) return h("td", symbol("medium"), " Silent");
  if (total(views, "drained")) return h("td", symbol("low"), " Drained");
  return silent ? h("td", symbol("medium"), ` ${silent} silent`) : h("td", "Up");
}

/**
 * @param {Machine[]} views
 * @param {(lines: number) => string} named
 */
function loss(views, named) {
  const costs = LOSSES.flatMap(([loss, verb]) => {
    const lines = views.filter((machine) => machine.loss === loss).length;
    return lines ? [h("div", h("b", `${verb} ${named(lines)}`))] : [];
  });
  return costs.length ? costs : "Stop nothing";
}

/**
 * @param {Status[]} statuses
 * @param {() => unknown} filler the cells between a row's state and its loss
 */
function networks(statuses, filler) {
  const all = statuses.flatMap(({ networks }) => networks ?? []);
  return [...Map.groupBy(all, ({ network }) => network)].map(([number, views]) => {
    const state = views.some(({ silent }) => silent.length) ? [symbol("medium"), " Silent in places"] : "Up";
    const isNeeded = all.some((other) => other.network !== number && other.silent.length + other.absent.length);
    const cost = h("td.text", isNeeded ? h("b", "Cut nodes off") : "Stop nothing");
    return h("tr", { key: number }, h("td", h("b", `Network ${number}`)), h("td", state), filler(), cost);
  });
}
