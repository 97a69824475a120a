// Trends: the line's history, and then what this page has seen. Pens differ by dash as well as shade,
// and break where a value was not known.

import { h } from "../dom.js";
import { gap, isScale, number, percent, timeOfDay, unit } from "../format.js";
import { EPOCH, REVISION, Recollection, within } from "../model/history.js";
import { isTakeover, longestGap } from "../model/line.js";
import { View, download, dragging, selection, tools } from "./trend-tools.js";
import { panel, value } from "./widgets.js";

/** A pane shows at least this share of a point's span, or else of its value, so that noise does not look like an upset. */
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
  if (!pages.has(live)) pages.set(live, [new View(line), new Recollection(line, { most: MOST_SAMPLES, follows: true })]);
  const [view, kept] = pages.get(live);
  const { times, lengthMs } = view;
  const fields = panes.flat().map(({ field }) => field);
  kept.want([...fields.map(({ point }) => point), EPOCH, REVISION], lengthMs, view.end);
  const past = (field) => within(kept.around(field, live.past(field.point)), times);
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
    tools(view, kept.warnings(fields), () => download(line, live, fields, view.times)),
  );
}

/** Takeovers and revisions, as `[time, label]`. The gateways remember the last few takeovers in more detail. */
function events(line, kept) {
  const told = line.holders.filter(isTakeover);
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
  const times = { min: live.now - 60_000, max: live.now };
  const past = (field) => within(live.lastMinute(field), times);
  const scale = scaleFor(past, pens);
  return plot(pens.map((pen) => stroke(past, pen, times, scale)));
}

function pane(past, pens, times) {
  const scale = scaleFor(past, pens);
  const levels = Array.from(
    { length: Math.round((scale.max - scale.min) / scale.step) + 1 },
    (_, at) => (Math.round(scale.min / scale.step) + at) * scale.step,
  );
  const level = (value) =>
    h(
      ".level",
      { style: `bottom:${percent(value, scale)}%` },
      h("span", namesOf(pens[0].field)?.[value] ?? number(value)),
    );
  return h(
    ".pane",
    levels.map(level),
    h("small", unit(pens[0].field)),
    plot(pens.map((pen) => stroke(past, pen, times, scale))),
  );
}

const plot = (paths) => h("svg.plot", { viewBox: "0 0 100 100", preserveAspectRatio: "none" }, paths);

/** Round numbers that take in every value in view. */
function scaleFor(past, pens) {
  const values = pens.flatMap(({ field }) => past(field).map(([, value]) => value));
  const known = values.filter((value) => value !== null);
  const { min, max } = pens[0].field;
  if (namesOf(pens[0].field)) return { min, max, step: 1 };
  const ends = known.length ? known : isScale({ min, max }) ? [min, max] : [0, 1];
  const [low, high] = [Math.min(...ends), Math.max(...ends)];
  const extent = isScale({ min, max }) ? max - min : Math.max(-low, high);
  const range = Math.max((high - low) * (known.length ? 1.1 : 1), extent * LEAST_SHARE) || 1;
  const decade = 10 ** Math.floor(Math.log10(range / 4));
  const step = decade * [1, 2, 5, 10].find((times) => decade * times >= range / 5);
  const middle = (low + high) / 2;
  return {
    min: step * Math.floor((middle - range / 2) / step),
    max: step * Math.ceil((middle + range / 2) / step),
    step,
  };
}

/**
 * A value stands until the next one comes. Only a measurement that keeps moving is drawn sloping.
 * Where it was forced, bypassed or in doubt, a band lies behind the pen.
 */
function stroke(past, { field, style }, times, scale) {
  let [d, band, from, isMarked, before] = ["", "", null, false, 0];
  const extend = (step) => {
    d += step;
    if (isMarked) band += `M${from}${step}`;
  };
  for (const [time, value, quality, isKept] of past(field)) {
    const [x, y] = [percent(time, times), 100 - percent(value, scale)].map((share) => share.toFixed(2));
    // History has every second of a sensor, however still it is.
    const isMoving = isKept ? (field.kind ?? "measured") === "measured" : time - before < MOVING_MS;
    const slopes = value !== null && style === "pv" && isMoving;
    const to = value === null ? null : `${x} ${y}`;
    if (from) extend((slopes ? "" : `H${x}`) + (to ? `L${to}` : ""));
    else if (to) d += `M${to}`;
    [from, isMarked, before] = [to, quality !== "good", time];
  }
  if (from) extend("H100");
  return [h("path.marked", { d: band }), h("path", { class: style, "data-pen": field.point, d })];
}

/** The names of codes are too long for a scale. */
const namesOf = ({ states, choices }) => (Array.isArray(states) ? states : choices);
