// Which time a trend shows, the ways to move it, and its export.

import { h, saveFile } from "../dom.js";
import { clamp, nameOf, unit } from "../format.js";
import { asCsv, askHistory, statesAt, unitAt, within } from "../model/history.js";
import { pastQuality } from "../model/shown.js";
import { announce } from "../model/tasks.js";
import { choice } from "./widgets.js";

/**
 * @typedef {import("../model/line.js").Line} Line
 * @typedef {import("../model/live.js").Live} Live
 * @typedef {import("../model/history.js").Times} Times
 * @typedef {PointerEvent & { currentTarget: Element }} Pointing
 */

const [MINUTE, HOUR] = [60_000, 3_600_000];
const LENGTHS = [
  [MINUTE, "1 min"],
  [15 * MINUTE, "15 min"],
  [2 * HOUR, "2 h"],
  [24 * HOUR, "1 day"],
];
const [SHORTEST_MS, LONGEST_MS] = [10_000, 31 * 24 * HOUR];
/** A shorter drag, in percent of the width, is a click. */
const LEAST_DRAG = 1;

/** The length is kept from page to page, and through a reload. The end is not, so that no page opens on the past. */
let lengthMs = Number(sessionStorage.getItem("trend-length-ms")) || MINUTE;

/** One page's view. */
export class View {
  /** @type {number | null} It is null while the view follows the present. */
  end = null;
  /** @type {number[] | null} Where a drag began and where it is, in percent of the width. */
  drag = null;
  #line;

  /** @param {Line} line */
  constructor(line) {
    this.#line = line;
  }

  get lengthMs() {
    return lengthMs;
  }

  get times() {
    const max = this.end ?? this.#line.now;
    return { min: max - lengthMs, max };
  }

  /**
   * @param {number} length
   * @param {number | null} end
   */
  show(length, end) {
    lengthMs = Math.round(clamp(length, SHORTEST_MS, LONGEST_MS));
    sessionStorage.setItem("trend-length-ms", String(lengthMs));
    this.end = end === null || end >= this.#line.now ? null : Math.round(end);
    announce();
  }

  /** @param {number} share */
  shift(share) {
    this.show(lengthMs, this.times.max + share * lengthMs);
  }

  /** @param {number} factor */
  zoom(factor) {
    this.show(lengthMs * factor, this.end && this.end + (lengthMs * (factor - 1)) / 2);
  }
}

/** @type {(view: View, warnings: string[], onExport: () => void) => object} */
export const tools = (view, warnings, onExport) => {
  /** @type {(label: string, title: string, onclick: () => void, disabled?: boolean) => object} */
  const button = (label, title, onclick, disabled) => h("button", { title, "aria-label": title, onclick, disabled }, label);
  const isNow = view.end === null;
  return h(
    ".trend-tools",
    warnings.map((warning) => h("span.flag", warning)),
    !isNow && h("span.flag", "past"),
    h(
      ".choice",
      button("‹", "Earlier", () => view.shift(-0.5)),
      button("›", "Later", () => view.shift(0.5), isNow),
      button("Now", "Now", () => view.show(lengthMs, null), isNow),
    ),
    h(
      ".choice",
      button("−", "Zoom out", () => view.zoom(2)),
      button("+", "Zoom in", () => view.zoom(0.5)),
    ),
    choice(LENGTHS, lengthMs, (/** @type {number} */ length) => view.show(length, view.end)),
    button("CSV", "Export CSV", onExport),
  );
};

/**
 * Dragging across a trend zooms in on that time.
 * @param {View} view
 * @returns {Record<string, (event: Pointing) => void>}
 */
export function dragging(view) {
  /** @type {(event: Pointing) => number} */
  const place = ({ currentTarget, clientX }) => {
    const { left, width } = currentTarget.getBoundingClientRect();
    return clamp((100 * (clientX - left)) / width, 0, 100);
  };
  return {
    onpointerdown(event) {
      if (event.button) return;
      event.currentTarget.setPointerCapture(event.pointerId);
      view.drag = [place(event), place(event)];
    },
    onpointermove(event) {
      if (!view.drag) return;
      view.drag[1] = place(event);
      announce();
    },
    onpointerup() {
      const [from, to] = view.drag?.sort((a, b) => a - b) ?? [];
      view.drag = null;
      if (to - from >= LEAST_DRAG) view.show(((to - from) * lengthMs) / 100, view.times.min + (to * lengthMs) / 100);
    },
    onpointercancel: () => (view.drag = null),
  };
}

/** @param {View} view */
export function selection({ drag }) {
  return drag && h(".selection", { style: `left:${Math.min(...drag)}%;width:${Math.abs(drag[1] - drag[0])}%` });
}

/**
 * Saves every sample, and not only those that are drawn. With no history, it is what this page has seen.
 * @type {(line: Line, live: Live, fields: { point: string, unit: string }[], times: Times) => Promise<void>}
 */
export const download = async (line, live, fields, times) => {
  const names = fields.map(({ point }) => point);
  const kept = await askHistory(line, names, times);
  /** @type {(name: string) => import("../model/history.js").Sample[]} */
  const samplesOf = (name) =>
    kept?.points[name]?.map(([time, value, quality]) => [time, value, pastQuality(name, quality)]) ?? within(live.past(name), times);
  const points = Object.fromEntries(names.map((name) => [name, samplesOf(name)]));
  const csv = asCsv(points, (name, time, value) => {
    const field = fields[names.indexOf(name)];
    const states = statesAt(kept, name, time);
    return nameOf(value, states ? { states } : field) ?? unit({ unit: unitAt(kept, name, time) ?? field.unit });
  });
  const stamp = new Date(times.min).toISOString().slice(0, 19).replaceAll(":", "");
  const remark = kept ? (kept.thinned ? " peaks only" : "") + (kept.incomplete ? " incomplete" : "") : " as this page saw it";
  // Without the mark, a spreadsheet misreads a unit such as °C.
  saveFile(`${line.name} ${stamp}${remark}.csv`, `\uFEFF${csv}`, "text/csv");
};
