// Every line at a glance. Tiles keep their places, and those in trouble are also listed in words.

import { h } from "../dom.js";
import { count, gap, plural, sentence, span, words } from "../format.js";
import { PRIORITIES, isStopped, tally } from "../model/alarms.js";
import { isTakeover, longestGap } from "../model/line.js";
import { survey } from "../model/plant.js";
import { machinesOfPlant, silenced } from "./machines.js";
import { alarmCounts, figure, link, panel, searchBox, symbol } from "./widgets.js";

const MOST_LISTED = 50;
const MOST_TEXTS = 4;
/** From the worst. */
const CONDITIONS = ["stopped", "unreachable", ...PRIORITIES, "normal", "pending", "foreign"];

export function plantPage(lines, signal, chosen) {
  const progress = survey(lines, signal);
  const size = lines.length > 150 ? "small" : lines.length > 12 ? "medium-sized" : "large";
  return () => {
    const { filter = "" } = chosen;
    const all = lines.map(assess);
    const shown = all.filter(({ line }) => line.name.toLowerCase().includes(filter.toLowerCase()));
    const tools = [legend(), searchBox("Find a line", filter, (text) => (chosen.filter = text))];
    return [
      figures(all.filter(({ line }) => !line.isForeign), progress.roundMs),
      h(
        ".plant",
        panel(
          "Lines",
          tools,
          h(
            ".tiles",
            { class: size },
            shown.map((one) => tile(one, size)),
          ),
        ),
        h(".stack", machinesOfPlant(all.flatMap(statusOf)), attention(shown)),
      ),
    ];
  };
}

const statusOf = ({ line, overview }) => overview?.status ?? (line.lastStatus && !line.refusal ? silenced(line.lastStatus) : []);

function assess(line) {
  const [overview, alarms] = [line.overview, tally([line])];
  const worst = PRIORITIES.find((priority) => alarms[priority]);
  const silence = line.isForeign ? "foreign" : line.hasBeenAsked ? "unreachable" : "pending";
  const condition = !overview ? silence : isStopped(overview) ? "stopped" : (worst ?? "normal");
  return { line, overview, alarms, worst, condition };
}

function figures(all, roundMs) {
  const number = (test) => all.filter(test).length;
  const driven = number(({ overview }) => overview && !isStopped(overview));
  const trouble = (label, n, note, kind) => figure(label, count(n), note, n > 0 && kind);
  return h(
    ".figures",
    figure("Driven", `${count(driven)} of ${count(all.length)}`, `each line is asked every ${span(roundMs)}`),
    trouble(
      "Stopped",
      number(({ condition }) => condition === "stopped"),
      "nobody drives them",
      "high",
    ),
    trouble(
      "Without a spare copy",
      number(({ overview }) => overview?.spare <= 0 && !isStopped(overview)),
      "one more failure stops them",
      "medium",
    ),
    trouble(
      "Not answering",
      number(({ condition }) => condition === "unreachable"),
      "their state is not known",
      "doubt",
    ),
    figure("With process alarms", count(number(({ overview }) => processAlarms(overview))), "active or unacknowledged"),
  );
}

function tile({ line, overview, alarms, worst, condition }, size) {
  const absence = line.isForeign ? "Not yours" : line.isTokenRefused ? "Token refused" : "No answer";
  const attributes = {
    class: condition,
    href: link(line.name),
    title: `${line.name}: ${overview ? brief(overview) : absence}`,
  };
  const chips = h(
    ".chips",
    line.members.map((copy) => chip(copy, overview)),
  );
  if (size === "small") {
    // Among hundreds, the part of a name that they all share says nothing.
    return h("a.tile", attributes, h("header", h("b", line.name.replace(/^.*-/, "")), worst && symbol(worst)), chips);
  }
  const latest = overview?.latest;
  const age = latest && span(latest.began_ms_ago);
  const takeover = isTakeover(latest) ? `Takeover ${age} ago, gap ${gap(longestGap(latest))}` : age && `No takeover for ${age}`;
  return h(
    "a.tile",
    attributes,
    h("header", h("b", line.name), size === "large" ? h("span", alarmCounts(alarms)) : worst && symbol(worst)),
    chips,
    h("small", overview ? brief(overview) : condition === "pending" ? "…" : absence),
    size === "large" &&
      overview &&
      h("small", `${overview.status.driven.length} of ${overview.status.gateways.length} gateways driven`),
    overview?.status.gateways.some(({ simulated }) => simulated) && h("small", "Simulated devices"),
    size === "large" && overview && h("small", takeover),
  );
}

function chip(copy, overview) {
  const state = overview ? (overview.copies[copy] ?? "silent") : "unknown";
  const isHolder = overview?.status.holder === copy;
  return h("span.chip", { class: `${state} ${isHolder ? "holder" : ""}` }, copy);
}

function brief(overview) {
  if (isStopped(overview)) return "Output stopped";
  return `Epoch ${overview.status.epoch} · ${overview.spare > 0 ? `${overview.spare} spare` : "no spare"}`;
}

function legend() {
  const states = ["holder", "serving", "catching_up", "provisional", "silent"];
  return h(
    ".legend",
    states.map((state) => h("span", h("span.chip", { class: state }, "a"), words(state))),
  );
}

function attention(all) {
  const rank = ({ condition }) => CONDITIONS.indexOf(condition);
  const troubled = all.filter((one) => rank(one) < CONDITIONS.indexOf("normal")).sort((a, b) => rank(a) - rank(b));
  const rest = troubled.length - MOST_LISTED;
  return panel(
    "Needs attention",
    h("span.muted", plural(troubled.length, "line")),
    h(
      ".troubles",
      troubled.slice(0, MOST_LISTED).map(trouble),
      rest > 0 && h("p.empty", `and ${count(rest)} more`),
      !troubled.length && h("p.empty", "Nothing does."),
    ),
  );
}

function trouble({ line, overview, worst }) {
  const process = processAlarms(overview);
  const texts = overview ? overview.system_alarms.map(({ text }) => text) : [sentence(line.refusal ?? "no copy answers")];
  const returned = overview?.returned_alarms?.length;
  if (texts.length > MOST_TEXTS + 1) texts.push(`and ${texts.splice(MOST_TEXTS).length} more`);
  if (returned) texts.push(`${plural(returned, "alarm")} over, but not acknowledged`);
  if (process) texts.push(plural(process, "process alarm"));
  const page = overview?.system_alarms.length === 0 ? "alarms" : "redundancy";
  return h(
    "a",
    { key: line.name, href: link(line.name, page) },
    worst ? symbol(worst) : h("span.flag", "?"),
    h("b", line.name),
    h(
      "span",
      texts.map((text) => h("div", text)),
    ),
  );
}

function processAlarms(overview) {
  return PRIORITIES.reduce((sum, priority) => sum + (overview?.process_alarms?.[priority] ?? 0), 0);
}
