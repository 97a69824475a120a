// Which time a trend shows, the ways to move it, and its export.

import { h, saveFile } from "../dom.js";
import { clamp } from "../format.js";
import { asCsv, askHistory } from "../model/history.js";
import { announce } from "../model/tasks.js";
import { choice } from "./widgets.js";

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

/** The length is kept from page to page. The end is not, so that no page opens on the past. */
let lengthMs = MINUTE;

/** One page's view. Its `end` is null while it follows the present. */
export class View {
  end = null;
  drag = null;

  get lengthMs() {
    return lengthMs;
  }

  get times() {
    const max = this.end ?? Date.now();
    return { min: max - lengthMs, max };
  }

  show(length, end) {
    lengthMs = Math.round(clamp(length, SHORTEST_MS, LONGEST_MS));
    this.end = end === null || end >= Date.now() ? null : Math.round(end);
    announce();
  }

  shift(share) {
    this.show(lengthMs, this.times.max + share * lengthMs);
  }

  zoom(factor) {
    this.show(lengthMs * factor, this.end && this.end + (lengthMs * (factor - 1)) / 2);
  }
}

export function tools(line, live, view, names) {
  const button = (label, title, onclick, disabled) =>
    h("button", { title, "aria-label": title, onclick, disabled }, label);
  const isNow = view.end === null;
  return h(
    ".trend-tools",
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
    choice(LENGTHS, lengthMs, (length) => view.show(length, view.end)),
    button("CSV", "Export CSV", () => download(line, live, names, view.times)),
  );
}

/** Dragging across a trend zooms in on that time. */
export function dragging(view) {
  const place = ({ currentTarget, clientX }) => {
    const { left, width } = currentTarget.getBoundingClientRect();
    return clamp((100 * (clientX - left)) / width, 0, 100);
  };
  const onpointerdown = (event) => {
    event.currentTarget.setPointerCapture(event.pointerId);
    view.drag = [place(event), place(event)];
  };
  const onpointermove = (event) => {
    if (!view.drag) return;
    view.drag[1] = place(event);
    announce();
  };
  const onpointerup = () => {
    const [from, to] = view.drag?.sort((a, b) => a - b) ?? [];
    view.drag = null;
    if (to - from >= LEAST_DRAG) view.show(((to - from) * lengthMs) / 100, view.times.min + (to * lengthMs) / 100);
  };
  return { onpointerdown, onpointermove, onpointerup, onpointercancel: () => (view.drag = null) };
}

export function selection({ drag }) {
  return drag && h(".selection", { style: `left:${Math.min(...drag)}%;width:${Math.abs(drag[1] - drag[0])}%` });
}

/** Every sample, and not only those that are drawn. With no history, what this page has seen. */
async function download(line, live, names, times) {
  const kept = await askHistory(line, names, times);
  const seen = (name) => live.past(name).filter(([time]) => time >= times.min && time <= times.max);
  const csv = asCsv(Object.fromEntries(names.map((name) => [name, kept?.[name] ?? seen(name)])));
  const stamp = new Date(times.min).toISOString().slice(0, 19).replaceAll(":", "");
  saveFile(`${line.name} ${stamp}.csv`, csv, "text/csv");
}
