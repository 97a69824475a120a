// One unit's loops and motors, with the faceplate and the trend of the one that is chosen.

import { h } from "../dom.js";
import { Live } from "../model/live.js";
import { announce, persist, repeat } from "../model/tasks.js";
import { LOOP, MOTOR } from "./faceplates.js";
import { notice } from "./frame.js";
import { link } from "./widgets.js";

const unitOf = ({ name }) => (name.includes("-") ? name.split("-")[0] : "Line");

export function loopsPage(line, signal) {
  const live = new Live(line, signal);
  let blocks, chosen;
  persist(signal, () => line.get("/v1/faceplates", { patience: 10_000 })).then((plates) => {
    const as = (kind) => (plate) => ({ ...plate, kind });
    blocks = plates && [...plates.loops.map(as(LOOP)), ...plates.motors.map(as(MOTOR))];
    announce();
  });
  // A motor's first-out and what blocks it are words, not points.
  repeat(signal, 500, async () => {
    const motor = chosen;
    if (motor?.kind !== MOTOR) return;
    const plates = await line.get(`/v1/faceplates?prefix=${encodeURIComponent(motor.name)}`);
    Object.assign(
      motor,
      plates?.motors.find(({ name }) => name === motor.name),
    );
  });

  return (tag) => {
    if (!blocks?.length)
      return notice(blocks ? "This line has no loops or motors." : "Waiting for a copy that has caught up…");
    chosen = blocks.find(({ name }) => name === tag) ?? blocks[0];
    const units = Map.groupBy(blocks, unitOf);
    const shown = units.get(unitOf(chosen));
    live.want(shown.flatMap((block) => block.kind.points(block)));
    const to = (block, isCurrent) => ({
      href: link(line.name, "loops", block.name),
      "aria-current": isCurrent && "true",
    });
    return [
      h(
        "nav.units",
        h("h2", "Unit"),
        [...units].map(([name, [first]]) => h("a", to(first, name === unitOf(chosen)), name)),
      ),
      h(
        ".blocks",
        shown.map((block) => h("a.block", to(block, block === chosen), block.kind.tile(live, block))),
      ),
      h(".detail", { key: chosen.name }, chosen.kind.detail(line, live, chosen)),
    ];
  };
}
