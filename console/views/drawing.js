// A graphic's elements, as they are to be drawn now.
// They come as a tree that the copy has built from its own lists of elements and attributes, and never as markup.

import { h } from "../dom.js";
import { percent, unit } from "../format.js";
import { shown } from "../model/shown.js";
import { symbol } from "./widgets.js";

/**
 * @typedef {{ tag: string, attributes: Record<string, string>, children: (Element | string)[] }} Element
 * @typedef {{ unit: string, min: number, max: number, whole: boolean, states: unknown, choices: string[] | undefined }} Field
 * @typedef {{ name: string, text: string, priority: "high" | "medium" | "low", state: string, watched?: { point: string } }} Alarm
 * @typedef {{ value: number | null, text: string, quality: string, marks: string[], field: Field, alarm?: Alarm }} Reading
 * @typedef {{ live: import("../model/live.js").Live, fields: Map<string, Field>, alarms: Alarm[], knowsAlarms: boolean,
 *   open: (tag: string) => unknown, chosen?: string, isInButton?: boolean }} Scene
 */

const BINDINGS = ["data-value", "data-level", "data-on", "data-alarm", "data-open"];
const SIGNS = { high: "■1", medium: "▲2", low: "◆3" };

/** @type {(element: Element | string) => string[]} */
export function tagsIn(element) {
  if (typeof element === "string") return [];
  return [...BINDINGS.flatMap((binding) => element.attributes[binding] ?? []), ...element.children.flatMap(tagsIn)];
}

/** @type {(alarm: Alarm, tag: string) => boolean} */
export function concerns({ name, watched }, tag) {
  const subject = /^SYS-(?:SENSOR|TRIP|FORCE)-([^.]*)/.exec(name)?.[1];
  return name === tag || watched?.point === tag || subject === tag.split(".")[0];
}

/** @type {(element: Element | string, scene: Scene) => unknown} */
export function drawn(element, scene) {
  if (typeof element === "string") return element;
  const [shows, level, on, alarm, opens] = BINDINGS.map((binding) => element.attributes[binding]);
  const standing = scene.alarms.find(({ name }) => name === alarm);
  if (alarm && element.tag === "rect") return alarmSymbol(element.attributes, standing, scene);
  const [value, filling, switched] = [shows, level, on].map((tag) => read(tag, scene));
  const readings = [value, filling, switched].filter((it) => it !== undefined);
  const target = opens ?? (scene.isInButton ? undefined : (shows ?? on ?? level));
  const attributes = {
    ...element.attributes,
    ...(target ? button(target, scene) : {}),
    "data-quality": alarm && !scene.knowsAlarms ? "stale" : readings.map(doubtOf).find(Boolean),
    "data-priority": (standing ?? readings.find((it) => it.alarm)?.alarm)?.priority,
    "data-is": filling?.value === null ? "unknown" : switched && position(switched),
    style: filling?.value != null ? `clip-path:inset(${100 - percent(filling.value, filling.field)}% 0 0) fill-box` : null,
  };
  const inner = target ? { ...scene, isInButton: true } : scene;
  return h(element.tag, attributes, value ? inWords(value) : element.children.map((child) => drawn(child, inner)));
}

/** @type {(reading: Reading) => string | undefined} */
const doubtOf = ({ quality, marks }) => (quality === "pending" ? quality : marks[0]);

/** @type {(tag: string, scene: Scene) => Reading | undefined} */
function read(tag, { live, fields, alarms }) {
  const field = fields.get(tag);
  if (!field) return;
  // A force shows in the marks.
  const alarm = alarms.find((it) => concerns(it, tag) && !it.name.startsWith("SYS-FORCE"));
  return { ...shown(live.reading(tag), field), field, alarm };
}

/** @type {(tag: string, scene: Scene) => object} */
function button(tag, { open, chosen }) {
  const onclick = (/** @type {Event} */ event) => {
    event.stopPropagation();
    open(tag);
  };
  const onkeydown = (/** @type {KeyboardEvent} */ event) => void (event.key === "Enter" && onclick(event));
  return { role: "button", tabindex: 0, "aria-label": tag, "aria-current": tag === chosen && "true", onclick, onkeydown };
}

/** @type {(reading: Reading) => unknown[]} */
const inWords = ({ text, marks, field, alarm }) => [
  h("tspan.digits", text),
  unit(field) && h("tspan.measure", ` ${unit(field)}`),
  marks.map((mark) => h("tspan.doubt", ` ${mark}`)),
  alarm && h("tspan.sign", { class: alarm.state }, ` ${SIGNS[alarm.priority]}`),
];

/**
 * On is anything above the low end of the span, except that a motor has more states than two.
 * @type {(reading: Reading) => string}
 */
function position({ value, quality, field }) {
  if (value === null || quality === "stale") return "unknown";
  if (!field.choices?.includes("tripped")) return value > field.min ? "on" : "off";
  const state = field.choices[value];
  return state === "tripped" ? state : ["running", "starting"].includes(state) ? "on" : "off";
}

/**
 * A normal alarm shows nothing, so one whose state is not known must show something.
 * @type {(place: Record<string, string>, alarm: Alarm | undefined, scene: Scene) => unknown}
 */
function alarmSymbol({ x, y, width, height, transform, "data-alarm": tag }, alarm, { knowsAlarms }) {
  const sign = alarm ? symbol(alarm.priority, alarm.state) : !knowsAlarms && h("text.doubt", { x: 5, y: 14 }, "?");
  return h("g", { transform, "data-symbol": tag }, h("title", alarm?.text ?? tag), h("svg", { x, y, width, height, viewBox: "0 0 18 18" }, sign));
}
