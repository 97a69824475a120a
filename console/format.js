// Numbers, times and names as an operator reads them.

const UNITS = { degC: "°C", degF: "°F" };

/** A wider span, such as that of a program's variable, says nothing of how fine its values are. */
const WIDEST_SCALE = 10_000;
/** A span that reaches this far is only the limit of a type. */
const BOUNDLESS = 1e15;

export const isScale = ({ min, max }) => max - min <= WIDEST_SCALE;

export const nameOf = (value, field) => (field.states ?? field.choices)?.[value];

/**
 * The name of one of a field's `states` or `choices`, or else as many decimals as suit its span, so that it keeps its width.
 * What somebody has written is never rounded to that.
 */
export function number(value, field = {}) {
  if (value == null) return "–";
  const name = nameOf(value, field);
  if (name || field.whole || !isScale(field)) return name ?? digits(value);
  const decimals = clamp(Math.ceil(Math.log10(1000 / (field.max - field.min || 1)) + 0.5), 0, 12);
  const rounded = Number(value.toFixed(decimals));
  return field.kind === "written" && rounded !== value ? digits(value) : rounded.toFixed(decimals);
}

/** Seven that count, which is all that a sensor or a REAL has, but every one before the point. */
const digits = (value) => String(Math.abs(value) >= 1e7 ? Math.round(value) : Number(value.toPrecision(7)));

export const range = ({ min, max }) => (min < -BOUNDLESS && max > BOUNDLESS ? "any" : `${number(min)} to ${number(max)}`);

export const unit = (field) => UNITS[field.unit] ?? field.unit;

export const count = (n) => n.toLocaleString("en");

export const plural = (n, one, many = `${one}s`) => `${count(n)} ${n === 1 ? one : many}`;

export const words = (name) => sentence(name.replaceAll("_", " "));

export const sentence = (text) => text[0].toUpperCase() + text.slice(1);

export function timeOfDay(ms) {
  const time = new Date(ms);
  const isToday = time.toDateString() === new Date().toDateString();
  const day = isToday ? "" : `${time.toLocaleDateString("sv")} `;
  return day + time.toTimeString().slice(0, 8);
}

export function span(ms) {
  const seconds = Math.max(0, Math.round(ms / 1000));
  if (seconds < 120) return `${seconds} s`;
  if (seconds < 7200) return `${Math.round(seconds / 60)} min`;
  return seconds < 172800 ? `${(seconds / 3600).toFixed(1)} h` : `${Math.round(seconds / 86400)} days`;
}

export const gap = (ms) => (ms < 2000 ? `${count(Math.round(ms))} ms` : `${(ms / 1000).toFixed(1)} s`);

export const clamp = (value, low, high) => Math.min(high, Math.max(low, value));

/** Where a value lies in a span, from 0 to 100. */
export const percent = (value, { min, max }) => clamp((100 * (value - min)) / (max - min || 1), 0, 100);

export const byName = new Intl.Collator("en", { numeric: true }).compare;
