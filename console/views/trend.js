// Trends: the line's history, and then what this page has seen. Pens differ by dash as well as shade,
// and break where a value was not known.

import { h } from "../dom.js";
import { gap, percent, timeOfDay, unit } from "../format.js";
import { EPOCH, REVISION, Recollection } from "../model/history.js";
import { longestGap } from "../model/line.js";
import { View, download, dragging, selection, tools } from "./trend-tools.js";
import { panel, value } from "./widgets.js";

/** A pane shows at least this share of a point's span, so that noise does not look like an upset. */
const LEAST_SHARE = 0.04;
const MOVING_MS = 700;
/** Of each pen: about two for each pixel. */
const MOST_SAMPLES = 2400;
/** History marks a takeover at the next whole second, and by another clock. */
const SAME_EVENT_MS = 3000;

/** Each page's view, and what has been fetched for it. */
const pages = new WeakMap();

/** Each pane is a list of pens, `{ label, field, style }`, that share a scale. */
export function trend(line, live, title, panes) {
  if (!pages.has(live)) pages.set(live, [new View(), new Recollection(line, { most: MOST_SAMPLES, follows: true })]);
  const [view, kept] = pages.get(live);
  const { times, lengthMs } = view;
  const names = panes.flat().map(({ field }) => field.point);
  kept.want([...names, EPOCH, REVISION], lengthMs, view.end);
  const past = (name) => within(kept.before(name, live.past(name)), times);
  const marks = events(line, kept).filter(([time]) => time > times.min && time <= times.max);
  const mark = ([time, label], at) => {
    const x = percent(time, times);
    return h(
      ".mark",
      { class: x > 80 && "leftward", style: `left:${x}%` },
      h("span", { style: `top:${(at % 4) * 21}px` }, label),
    );
  };
  const ticks = [0, 1, 2, 3, 4].map((at) => h("span", timeOfDay(times.min + (at * lengthMs) / 4)));
  const key = ({ label, field, style }) =>
    h("span", plot(h("path", { class: style, d: "M0 50H100" })), label, value(live, field));
  return panel(
    title,
    h(".legend", panes.flat().map(key)),
    h(
      ".trend",
      dragging(view),
      panes.map((pens) => pane(past, pens, times)),
      h(".marks", marks.map(mark), selection(view)),
      h(".ticks", ticks),
    ),
    tools(view, kept.hasFailed && "no history answers", () => download(line, live, names, view.times)),
  );
}

/** Takeovers and revisions, as `[time, label]`. The gateways remember the last few takeovers in more detail. */
function events(line, kept) {
  const told = line.holders.filter((tenure) => longestGap(tenure) !== null);
  const isTold = ([time, epoch]) =>
    line.holders.some((tenure) => tenure.epoch === epoch || Math.abs(tenure.began - time) < SAME_EVENT_MS);
  const older = kept.changes(EPOCH).filter((change) => !isTold(change));
  return [
    ...told.map((tenure) => [tenure.began, `${tenure.holder} takes over · ${gap(longestGap(tenure))}`]),
    ...older.map(([time]) => [time, "New epoch"]),
    ...kept.changes(REVISION).map(([time, revision]) => [time, `Revision ${revision}`]),
  ].sort(([a], [b]) => b - a);
}

/** The last minute, with no axes. */
export function sparkline(live, pens) {
  const times = { min: Date.now() - 60_000, max: Date.now() };
  const past = (name) => within(live.lastMinute(name), times);
  const scale = scaleFor(past, pens);
  return plot(pens.map((pen) => stroke(past, pen, times, scale)));
}

function pane(past, pens, times) {
  const scale = scaleFor(past, pens);
  const decimals = Math.max(0, -Math.floor(Math.log10(scale.step)));
  const levels = Array.from(
    { length: Math.round((scale.max - scale.min) / scale.step) + 1 },
    (_, at) => scale.min + at * scale.step,
  );
  const level = (value) =>
    h(
      ".level",
      { style: `bottom:${percent(value, scale)}%` },
      h("span", namesOf(pens[0].field)?.[value] ?? value.toFixed(decimals)),
    );
  return h(
    ".pane",
    levels.map(level),
    h("small", unit(pens[0].field)),
    plot(pens.map((pen) => stroke(past, pen, times, scale))),
  );
}

const plot = (paths) => h("svg.plot", { viewBox: "0 0 100 100", preserveAspectRatio: "none" }, paths);

/** The changes in view, with the one before them, which was still in force. */
function within(past, times) {
  const lastBy = (moment) => past.findLastIndex(([time]) => time <= moment);
  return past.slice(Math.max(0, lastBy(times.min)), lastBy(times.max) + 1);
}

/** Round numbers that take in every value in view. */
function scaleFor(past, pens) {
  const values = pens.flatMap(({ field }) => past(field.point).map(([, value]) => value));
  const known = values.filter((value) => value !== null);
  const { min, max } = pens[0].field;
  if (namesOf(pens[0].field)) return { min, max, step: 1 };
  const [low, high] = known.length ? [Math.min(...known), Math.max(...known)] : [min, max];
  const range = Math.max((high - low) * (known.length ? 1.1 : 1), (max - min) * LEAST_SHARE) || 1;
  const decade = 10 ** Math.floor(Math.log10(range / 4));
  const step = decade * [1, 2, 5, 10].find((times) => decade * times >= range / 5);
  const middle = (low + high) / 2;
  return {
    min: step * Math.floor((middle - range / 2) / step),
    max: step * Math.ceil((middle + range / 2) / step),
    step,
  };
}

/** A value stands until the next one comes. Only a measurement that keeps moving is drawn sloping. */
function stroke(past, { field, style }, times, scale) {
  let [d, isDown, before] = ["", false, 0];
  for (const [time, value, keptQuality] of past(field.point)) {
    const [x, y] = [percent(time, times), 100 - percent(value, scale)].map((share) => share.toFixed(2));
    // History has every second of a sensor, however still it is.
    const isMoving = keptQuality ? (field.kind ?? "measured") === "measured" : time - before < MOVING_MS;
    const slopes = isDown && value !== null && style === "pv" && isMoving;
    if (isDown && !slopes) d += `H${x}`;
    if (value !== null) d += `${isDown ? "L" : "M"}${x} ${y}`;
    [isDown, before] = [value !== null, time];
  }
  return h("path", { class: style, "data-pen": field.point, d: isDown ? `${d}H100` : d });
}

/** The names of codes are too long for a scale. */
const namesOf = ({ states, choices }) => (Array.isArray(states) ? states : choices);
