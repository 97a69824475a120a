// A unit's process graphic, with its alarms and the faceplate of whatever is chosen in it.

import { h } from "../dom.js";
import { allAlarms, followAlarms, isStanding } from "../model/alarms.js";
import { Live } from "../model/live.js";
import { announce, persist } from "../model/tasks.js";
import { concerns, drawn, tagsIn } from "./drawing.js";
import { noSuchTag, notice, waiting } from "./frame.js";
import { alarmLinks, followBlocks } from "./loops.js";
import { pointDetail, readablesIn } from "./points.js";
import { flag, link, panel } from "./widgets.js";

/**
 * @typedef {import("../model/line.js").Line} Line
 * @typedef {import("./drawing.js").Element} Element
 * @typedef {import("./drawing.js").Field} Field
 * @typedef {import("./drawing.js").Alarm} Alarm
 * @typedef {{ name: string, kind: { points: (block: Block) => string[], detail: (line: Line, live: Live, block: Block) => unknown } }} Block
 */

/** @type {(line: Line, signal: AbortSignal, first: { tag?: string }) => (place?: string) => unknown} */
export function graphicsPage(line, signal, first) {
  const [live, process] = [new Live(line, signal), followAlarms(line, signal)];
  /** @type {{ all?: Block[], chosen?: Block }} */
  const blocks = followBlocks(line, signal);
  /** @type {Map<string, { root: Element, tags: string[] } | undefined>} */
  const graphics = new Map();
  let units = /** @type {string[] | undefined} */ (undefined);
  let fields = /** @type {Map<string, Field> | undefined} */ (undefined);
  persist(signal, () => line.get("/v1/graphics")).then(async (names) => {
    units = names;
    const catalog = names?.length && (await persist(signal, () => line.catalog()));
    if (catalog) fields = readablesIn(catalog);
    announce();
  });
  const fetchGraphic = async (/** @type {string} */ unit) => {
    graphics.set(unit, undefined);
    const root = await persist(signal, () => line.get(`/v1/graphics/${encodeURIComponent(unit)}`));
    graphics.set(unit, root && { root, tags: [...new Set(tagsIn(root))] });
    announce();
  };

  return (place = "") => {
    if (!units?.length) return units ? notice("No unit of this line has a graphic.") : waiting();
    const [unit, tag] = (place || (first.tag ??= units[0])).split(",");
    if (!units.includes(unit)) return noSuchTag(line, unit);
    if (!graphics.has(unit)) fetchGraphic(unit);
    const graphic = graphics.get(unit);
    if (!graphic || !fields || !blocks.all) return waiting("Fetching the graphic…");

    const [block, point] = [(blocks.chosen = blocks.all?.find(({ name }) => name === tag)), fields.get(tag)];
    live.want([...graphic.tags, tag, ...(block?.kind.points(block) ?? [])].filter((name) => fields?.has(name)));
    /** @type {Alarm[]} */
    const alarms = allAlarms(line, process).filter(isStanding);
    const here = alarms.filter((it) => it.name.startsWith(`${unit}-`) || graphic.tags.some((tag) => concerns(it, tag)));
    const open = (/** @type {string} */ tag) => (location.hash = link(line.name, "graphics", `${unit},${tag}`));
    const scene = { live, fields, alarms: here, knowsAlarms: process.quality === "good", open, chosen: tag };
    const to = (/** @type {string} */ name) =>
      h("a", { href: link(line.name, "graphics", name), "aria-current": name === unit && "true" }, name);
    const detail = block?.kind.detail(line, live, block) ?? (point && pointDetail(line, live, point));
    return [
      h("nav.units", h("h2", "Unit"), units.map(to)),
      h(
        ".graphics",
        h(".panel.graphic", { key: unit }, drawn(graphic.root, scene)),
        h(
          ".stack.opened",
          { key: tag },
          detail ?? notice("Choose a value or a device to open its faceplate."),
          here.length > 0 && panel("Alarms here", flag(process.quality), alarmLinks(line, here)),
        ),
      ),
    ];
  };
}
