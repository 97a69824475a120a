// Who has held the line: a lane for each copy, and each takeover's reason and gap.

import { h } from "../dom.js";
import { gap, percent, span, timeOfDay } from "../format.js";
import { longestGap } from "../model/line.js";
import { meter, panel, symbol, table } from "./widgets.js";

export const CAUSES = {
  vacant: "Nobody was driving",
  holder_failed: "The holder failed",
  gateways_lost: "The holder lost gateways",
  handover: "Planned handover",
  majority_returned: "The majority returned",
  outranked: "It met a later epoch",
  token: "The arbiter's token",
};
const PROMISED_MS = 2000;
const SHORTEST_VIEW_MS = 30_000;

export function holders(line) {
  const headings = ["Since", "Holder", "Epoch>", "Reason", "Held for>", "Gap>", "Of the 2 s allowed"];
  return panel(
    "Holders",
    h("span.muted", "gaps as measured at the gateways; one cycle means none was lost"),
    line.holders.length > 0 && lanes(line),
    table(headings, line.holders.map((tenure) => row(tenure, line)), "No gateway has reported a holder yet."),
  );
}

function lanes(line) {
  const { now } = line;
  const view = { min: Math.min(line.holders.at(-1).began, now - SHORTEST_VIEW_MS), max: now };
  const bar = (tenure) => {
    const [from, to] = [tenure.began, tenure.ended ?? now].map((time) => percent(time, view));
    const attributes = {
      class: tenure.ended === null && "present",
      style: `left:${from}%;width:${to - from}%`,
      title: `Epoch ${tenure.epoch}`,
    };
    return h("i", attributes, to - from > String(tenure.epoch).length * 1.6 + 1 && tenure.epoch);
  };
  const lane = (copy) => [h("b", copy), h(".lane", line.holders.filter(({ holder }) => holder === copy).map(bar))];
  const ticks = [0, 0.25, 0.5, 0.75, 1].map((share) => h("span", timeOfDay(view.min + share * (now - view.min))));
  return h(".lanes", line.members.map(lane), h("b"), h(".ticks", ticks));
}

function row(tenure, { now, overview }) {
  const isUnknown = tenure.ended === null && !overview;
  const longest = longestGap(tenure);
  const each = Object.entries(tenure.gaps_ms).map(([gateway, ms]) => `${gateway}: ${gap(ms)}`);
  const isOver = longest > PROMISED_MS;
  return h(
    "tr",
    { key: tenure.epoch },
    h("td", timeOfDay(tenure.began)),
    h("td", h("span.chip", { class: tenure.ended === null && !isUnknown && "holder" }, tenure.holder)),
    h("td.number", tenure.epoch),
    h("td", CAUSES[tenure.cause] ?? tenure.cause),
    h("td.number", isUnknown ? "Not known" : span((tenure.ended ?? now) - tenure.began)),
    h("td.number", { title: each.join("\n") }, h("b", longest === null ? "–" : gap(longest))),
    h(
      "td",
      isOver ? h("span.count", symbol("medium"), "Output stopped") : longest !== null && meter(longest / PROMISED_MS),
    ),
  );
}
