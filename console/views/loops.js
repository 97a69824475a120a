// One unit's loops and motors, with the faceplate and the trend of the one that is chosen.

import { h } from "../dom.js";
import { words } from "../format.js";
import { PRIORITIES, followAlarms, isStanding } from "../model/alarms.js";
import { Live } from "../model/live.js";
import { Poll } from "../model/polls.js";
import { announce, persist } from "../model/tasks.js";
import { LOOP, MOTOR } from "./faceplates.js";
import { noSuchTag, notice, waiting } from "./frame.js";
import { link, symbol } from "./widgets.js";

const UNOWNED_MS = 10_000;

const unitOf = ({ name }) => (name.includes("-") ? name.split("-")[0] : "Line");

/** An alarm belongs to a block if it watches that block's measurement, or a point of its own. */
const isOn = (block, { watched }) => watched.point === block.pv?.point || watched.point.startsWith(`${block.name}.`);

/** The most urgent of these alarms. It blinks if any of them is unacknowledged. */
function mark(alarms) {
  const priority = PRIORITIES.find((priority) => alarms.some((alarm) => alarm.priority === priority));
  const state = ["unacknowledged", "acknowledged", "returned"].find((state) => alarms.some((it) => it.state === state));
  return priority && symbol(priority, state);
}

export function alarmLinks(line, alarms) {
  const one = ({ name, text, priority, state }) =>
    h("a.standing", { href: link(line.name, "alarms") }, symbol(priority, state), `${name}: ${text}`, h("small", words(state)));
  return alarms.map(one);
}

/** `all` the line's loops and motors, once they have come. Set `chosen` to the one whose faceplate is open. */
export function followBlocks(line, signal) {
  const blocks = {};
  // A motor's first-out and what blocks it are words, not points.
  const ask = ({ name, kind } = {}) => kind === MOTOR && line.get(`/v1/faceplates?prefix=${encodeURIComponent(name)}`);
  const poll = new Poll(signal, () => ask(blocks.chosen));
  const causes = (plate) => {
    const now = poll.answer?.motors.find(({ name }) => name === plate.name);
    return now ? { ...now, quality: poll.quality(now.trip.quality) } : { first_out: null, blocked_by: [], quality: "pending" };
  };
  // A line on which batches own nothing is asked only once in a while.
  let askedAt = -Infinity;
  const owned = new Poll(signal, async () => {
    if (!blocks.chosen || (owned.answer?.length === 0 && performance.now() - askedAt < UNOWNED_MS)) return undefined;
    askedAt = performance.now();
    return line.get("/v1/owners");
  });
  const owners = (actuators) => () => ({ all: owned.answer?.filter((it) => actuators.includes(it.actuator)) ?? [], quality: owned.quality() });
  persist(signal, () => line.get("/v1/faceplates", { patience: 10_000 })).then((plates) => {
    const motors = plates?.motors.map((plate) => ({ ...plate, kind: MOTOR, causes: () => causes(plate), owners: owners([plate.name]) }));
    blocks.all = plates && [...plates.loops.map((plate) => ({ ...plate, kind: LOOP, owners: owners(plate.drives) })), ...motors];
    announce();
  });
  return blocks;
}

export function loopsPage(line, signal, first) {
  const process = followAlarms(line, signal);
  const live = new Live(line, signal);
  const followed = followBlocks(line, signal);

  return (tag) => {
    const blocks = followed.all;
    if (!blocks?.length) return blocks ? notice("This line has no loops or motors.") : waiting();
    tag ||= first.tag ??= blocks[0].name;
    const chosen = (followed.chosen = blocks.find(({ name }) => name === tag));
    const [units, unit] = [Map.groupBy(blocks, unitOf), chosen && unitOf(chosen)];
    const shown = units.get(unit) ?? [];
    live.want(shown.flatMap((block) => block.kind.points(block)));
    const alarms = (process.answer?.alarms ?? []).filter(isStanding);
    const on = (block) => alarms.filter((alarm) => isOn(block, alarm));
    const byUnit = Map.groupBy(alarms, unitOf);
    const to = (block, isCurrent) => ({
      href: link(line.name, "loops", block.name),
      "aria-current": isCurrent && "true",
    });
    return [
      h(
        "nav.units",
        h("h2", "Unit"),
        [...units].map(([name, [first]]) => h("a", to(first, name === unit), name, mark(byUnit.get(name) ?? []))),
      ),
      h(
        ".blocks",
        shown.map((block) => h("a.block", to(block, block === chosen), block.kind.tile(live, block, mark(on(block))))),
      ),
      chosen
        ? h(".detail", { key: chosen.name }, chosen.kind.detail(line, live, chosen, alarmLinks(line, on(chosen))))
        : noSuchTag(line, tag),
    ];
  };
}
