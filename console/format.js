// Numbers, times and names as an operator reads them.

const UNITS = { degC: "°C", degF: "°F" };

/** The name of one of a field's `states` or `choices`, or else as many decimals as suit its span, so that it keeps its width. */
export function number(value, { min, max, states, choices, whole }) {
  if (value == null) return "–";
  const name = (states ?? choices)?.[value];
  if (name || whole) return name ?? String(value);
  const decimals = Math.ceil(Math.log10(1000 / (max - min || 1)) + 0.5);
  return value.toFixed(clamp(decimals, 0, 6));
}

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
