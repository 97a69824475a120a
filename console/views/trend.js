// Trends of what this page has seen. Pens differ by dash as well as shade, and break where a value
// was not known.

import { h } from "../dom.js";
import { gap, percent, timeOfDay, unit } from "../format.js";
import { longestGap } from "../model/line.js";
import { KEPT_MS } from "../model/live.js";
import { choice, panel, value } from "./widgets.js";

const WINDOWS = [60_000, 300_000, KEPT_MS].map((ms) => [ms, `${ms / 60_000} min`]);
/** A pane shows at least this share of a point's span, so that noise does not look like an upset. */
const LEAST_SHARE = 0.04;
const MOVING_MS = 700;

let windowMs = WINDOWS[0][0];

/** Each pane is a list of pens, `{ label, field, style }`, that share a scale. */
export function trend(line, live, title, panes) {
  const times = lastFor(windowMs);
  const marks = line.holders.filter((tenure) => tenure.began > times.min && longestGap(tenure) !== null);
  const mark = (tenure, at) => {
    const x = percent(tenure.began, times);
    const label = `${tenure.holder} takes over · ${gap(longestGap(tenure))}`;
    return h(
      ".mark",
      { class: x > 80 && "leftward", style: `left:${x}%` },
      h("span", { style: `top:${(at % 4) * 21}px` }, label),
    );
  };
  const ticks = [0, 1, 2, 3, 4].map((at) => h("span", timeOfDay(times.min + (at * windowMs) / 4)));
  const key = ({ label, field, style }) =>
    h("span", plot(h("path", { class: style, d: "M0 50H100" })), label, value(live, field));
  return panel(
    title,
    [h(".legend", panes.flat().map(key)), choice(WINDOWS, windowMs, (ms) => (windowMs = ms))],
    h(
      ".trend",
      panes.map((pens) => pane(live, pens, times)),
      h(".marks", marks.map(mark)),
      h(".ticks", ticks),
    ),
  );
}

/** The last minute, with no axes. */
export function sparkline(live, pens) {
  const times = lastFor(60_000);
  const scale = scaleFor(live, pens, times);
  return plot(pens.map((pen) => stroke(live, pen, times, scale)));
}

function pane(live, pens, times) {
  const scale = scaleFor(live, pens, times);
  const decimals = Math.max(0, -Math.floor(Math.log10(scale.step)));
  const levels = Array.from(
    { length: Math.round((scale.max - scale.min) / scale.step) + 1 },
    (_, at) => scale.min + at * scale.step,
  );
  const level = (value) =>
    h(
      ".level",
      { style: `bottom:${percent(value, scale)}%` },
      h("span", pens[0].field.states?.[value] ?? value.toFixed(decimals)),
    );
  return h(
    ".pane",
    levels.map(level),
    h("small", unit(pens[0].field)),
    plot(pens.map((pen) => stroke(live, pen, times, scale))),
  );
}

const lastFor = (ms) => ({ min: Date.now() - ms, max: Date.now() });

const plot = (paths) => h("svg.plot", { viewBox: "0 0 100 100", preserveAspectRatio: "none" }, paths);

/** The changes in view, with the one before them, which was still in force. */
function within(past, times) {
  return past.slice(
    Math.max(
      0,
      past.findLastIndex(([time]) => time <= times.min),
    ),
  );
}

/** Round numbers that take in every value in view. */
function scaleFor(live, pens, times) {
  const values = pens.flatMap(({ field }) => within(live.past(field.point), times).map(([, value]) => value));
  const known = values.filter((value) => value !== null);
  const { min, max, states } = pens[0].field;
  if (states) return { min, max, step: 1 };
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
function stroke(live, { field, style }, times, scale) {
  let [d, isDown, before] = ["", false, 0];
  for (const [time, value] of within(live.past(field.point), times)) {
    const [x, y] = [percent(time, times), 100 - percent(value, scale)].map((share) => share.toFixed(2));
    const slopes = isDown && value !== null && style === "pv" && time - before < MOVING_MS;
    if (isDown && !slopes) d += `H${x}`;
    if (value !== null) d += `${isDown ? "L" : "M"}${x} ${y}`;
    [isDown, before] = [value !== null, time];
  }
  return h("path", { class: style, "data-pen": field.point, d: isDown ? `${d}H100` : d });
}
