// A unit's process graphic, with the faceplate of whatever is chosen in it.
// The drawing comes as a tree that the copy has built from its own list of elements and attributes, and never as markup.

import { h } from "../dom.js";
import { number, percent, unit } from "../format.js";
import { Live } from "../model/live.js";
import { announce, persist, repeat } from "../model/tasks.js";
import { followBlocks } from "./faceplates.js";
import { notice } from "./frame.js";
import { pointDetail } from "./points.js";
import { link, symbol } from "./widgets.js";

const ASK_EVERY_MS = 500;
/** Of a motor's states, those in which it is switched on. */
const SWITCHED_ON = ["running", "starting"];

export function graphicsPage(line, signal) {
  const [live, blocks, graphics] = [new Live(line, signal), followBlocks(line, signal), new Map()];
  let units, alarms;
  persist(signal, () => line.get("/v1/graphics")).then((names) => ((units = names), announce()));
  repeat(signal, ASK_EVERY_MS, async () => {
    const isInTouch = line.saidBy(line.source)?.spare >= 0 || line.saidBy(line.source)?.status.state === "survivor";
    alarms = units?.length && isInTouch ? (await line.get("/v1/alarms"))?.alarms : undefined;
  });
  const fetchGraphic = async (name) => {
    graphics.set(name, null);
    const graphic = await persist(signal, () => line.get(`/v1/graphics/${encodeURIComponent(name)}`));
    graphics.set(name, graphic && { ...graphic, points: new Map(graphic.points.map((it) => [it.point, it])) });
    announce();
  };

  return (place = "") => {
    if (!units?.length) return notice(units ? "No unit of this line has a graphic." : "Waiting for a copy that has caught up…");
    const [wanted, tag] = place.split(",");
    const name = units.includes(wanted) ? wanted : units[0];
    if (!graphics.has(name)) fetchGraphic(name);
    const graphic = graphics.get(name);
    if (!graphic) return notice("Fetching the graphic…");
    const block = (blocks.chosen = blocks.all?.find((it) => it.name === tag));
    const point = graphic.points.get(tag);
    live.want([...graphic.points.keys(), ...(block?.kind.points(block) ?? [])]);
    const open = (tag) => (location.hash = link(line.name, "graphics", `${name},${tag}`));
    const to = (other) => h("a", { href: link(line.name, "graphics", other), "aria-current": other === name && "true" }, other);
    const detail = block?.kind.detail(line, live, block) ?? (point && pointDetail(line, live, asListed(point)));
    return [
      h("nav.units", h("h2", "Unit"), units.map(to)),
      h(
        ".graphics",
        h(".panel.graphic", { key: name }, bound(graphic.drawing, { ...graphic, live, alarms, open, chosen: tag })),
        h(".stack.opened", { key: tag }, detail ?? notice("Choose a value or a device to open its faceplate.")),
      ),
    ];
  };
}

/** As the catalog would have it. */
const asListed = (field) => ({ ...field, name: field.point, kind: field.written ? "written" : undefined });

/** An element as it is to be drawn now. */
function bound(element, scene) {
  if (!element.tag) return element;
  const [value, level, on, alarm, opens] = ["value", "level", "on", "alarm", "open"].map(
    (binding) => scene.tags[element.attributes[`data-${binding}`] ?? ""],
  );
  if (alarm) return alarmSymbol(element.attributes, alarm, scene);
  const target = opens ?? (!scene.isInButton && value);
  const inner = { ...scene, isInButton: scene.isInButton || Boolean(target) };
  const read = (point) => point && { ...scene.live.reading(point), field: scene.points.get(point) };
  const readings = [value, level, on].map(read);
  const attributes = {
    ...element.attributes,
    ...(target && button(target, scene)),
    "data-point": value,
    "data-quality": readings.find((reading) => reading && reading.quality !== "good")?.quality,
    "data-is": on && position(readings[2]),
    style: level && `clip-path:inset(${100 - percent(readings[1].value ?? -Infinity, readings[1].field)}% 0 0) fill-box`,
  };
  return h(element.tag, attributes, value ? words(readings[0]) : element.children.map((child) => bound(child, inner)));
}

const button = (tag, { open, chosen }) => ({
  role: "button",
  tabindex: 0,
  "aria-label": tag,
  "aria-current": tag === chosen && "true",
  onclick: (event) => (event.stopPropagation(), open(tag)),
  onkeydown: (event) => void (event.key === "Enter" && (event.stopPropagation(), open(tag))),
});

const words = ({ value, quality, field }) => [
  h("tspan.number", number(value, field)),
  h("tspan.unit", ` ${unit(field)}`),
  !["good", "pending"].includes(quality) && h("tspan.doubt", ` ${quality}`),
];

/** On is anything above the low end of the span, except that a motor has more states than two. */
function position({ value, field }) {
  if (value === null) return "unknown";
  if (!Object.values(field.states ?? {}).includes("tripped")) return value > field.min ? "on" : "off";
  const state = field.states[value];
  return state === "tripped" ? state : SWITCHED_ON.includes(state) ? "on" : "off";
}

/** A normal alarm shows nothing, so one whose state is not known must show something. */
function alarmSymbol({ x, y, width, height, transform }, tag, { alarms }) {
  const alarm = alarms?.find(({ name }) => name === tag);
  const box = { x, y, width, height, viewBox: "0 0 18 18" };
  const unknown = !alarms && h("text.doubt", { x: 5, y: 14 }, "?");
  return h(
    "g",
    { transform, "data-alarm": tag },
    h("title", alarm?.text ?? tag),
    h("svg", box, alarm ? symbol(alarm.priority, alarm.state) : unknown),
  );
}
