// One unit's loops and motors, with the faceplate and the trend of the one that is chosen.

import { h } from "../dom.js";
import { Live } from "../model/live.js";
import { followBlocks } from "./faceplates.js";
import { notice } from "./frame.js";
import { link } from "./widgets.js";

const unitOf = ({ name }) => (name.includes("-") ? name.split("-")[0] : "Line");

export function loopsPage(line, signal) {
  const live = new Live(line, signal);
  const followed = followBlocks(line, signal);

  return (tag) => {
    const blocks = followed.all;
    if (!blocks?.length)
      return notice(blocks ? "This line has no loops or motors." : "Waiting for a copy that has caught up…");
    const chosen = (followed.chosen = blocks.find(({ name }) => name === tag) ?? blocks[0]);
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
