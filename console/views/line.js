// One line's copies and gateways, the links between them, and who has held it.

import { h } from "../dom.js";
import { gap, plural, sentence, span, words } from "../format.js";
import { isStopped, systemAlarms } from "../model/alarms.js";
import { isTakeover, longestGap } from "../model/line.js";
import { handOver } from "../model/orders.js";
import { onlyFor } from "../model/roles.js";
import { CAUSES, holders } from "./holders.js";
import { machinesOfLine } from "./machines.js";
import { revisions } from "./revisions.js";
import { figure, guarded, link, meter, panel, symbol } from "./widgets.js";

export function linePage(line) {
  return () => {
    const { overview } = line;
    return [
      overview && figures(line, overview),
      h(
        ".line",
        overview && panel("Copies, links and gateways", null, topology(line, overview)),
        h(".stack", holders(line), overview && [machinesOfLine(overview.status), troubles(line)], revisions(line.revisions)),
      ),
    ];
  };
}

function figures(line, overview) {
  const { status, spare, latest } = overview;
  const takeover = [latest, ...line.holders].find(isTakeover);
  const [driven, gateways, last] = [status.driven.length, status.gateways.length, longestGap(takeover)];
  const hasGatewayAlarm = overview.system_alarms.some(({ name }) => /^SYS-(GATEWAY|STOPPED)/.test(name));
  const holds = status.holder && latest?.epoch === status.epoch;
  const redundancy = spare > 0 ? plural(spare, "spare copy", "spare copies") : spare === 0 ? "No spare" : "No majority";
  return h(
    ".figures",
    figure(
      "Holder",
      status.holder ? `Copy ${status.holder}` : "Nobody",
      holds && `for ${span(latest.began_ms_ago)}`,
      isStopped(overview) && "high",
    ),
    figure("Epoch", status.epoch, "gateways obey nothing older"),
    figure(
      "Redundancy",
      redundancy,
      `${Math.floor(line.members.length / 2) + 1} of ${line.members.length} copies are a majority`,
      spare <= 0 && "medium",
    ),
    figure("Gateways driven", `${driven} of ${gateways}`, "as the gateways report", hasGatewayAlarm && "high"),
    figure(
      "Last takeover's gap",
      last === null ? "–" : gap(last),
      last === null ? "no takeover seen" : CAUSES[takeover.cause],
    ),
  );
}

function troubles(line) {
  const row = ({ priority, state, text, remedy }) =>
    h("tr", h("td", symbol(priority, state)), h("td.text", h("b", text), h("small", sentence(remedy))));
  const list = h("a.muted", { href: link(line.name, "alarms") }, "All alarms ›");
  const rows = systemAlarms(line).map(row);
  return panel("System alarms", list, rows.length ? h("table", h("tbody", rows)) : h("p.empty", "None."));
}

function topology(line, overview) {
  const sections = [...Map.groupBy(overview.status.gateways, ({ name, partner_of }) => partner_of ?? name).values()];
  const gateways = sections.map((both) => both.sort((a, b) => !!a.spare - !!b.spare)[0]);
  const centre = (at, all) => `${(100 * (at + 0.5)) / all.length}%`;
  const wires = line.members.flatMap((copy, from) =>
    gateways.map(({ name }, to) => {
      const ends = { x1: centre(from, line.members), y1: 0, x2: centre(to, gateways), y2: "100%" };
      return h("line", { ...ends, class: wire(line, overview, copy, name) });
    }),
  );
  const key = (kind, text) => h("span", h("svg.wires", h("line", { class: kind, x1: 0, x2: 28, y1: 5, y2: 5 })), text);
  return [
    h(
      ".nodes",
      line.members.map((copy) => copyCard(line, overview, copy)),
    ),
    h("svg.wires", wires),
    h(
      ".nodes",
      sections.map((both) => h(".section", both.map((gateway) => gatewayCard(line, overview, gateway, both.length > 1)))),
    ),
    h(
      ".legend",
      key("commands", "Commands"),
      key("up", "Heard"),
      key("down", "Not heard"),
      key("unknown", "Not known"),
    ),
  ];
}

function wire(line, { status }, copy, gateway) {
  if (copy === status.holder && status.driven.includes(gateway)) return "commands";
  const link = line.saidBy(copy)?.status.gateways.find(({ name }) => name === gateway)?.link;
  return !link ? "unknown" : link === "up" ? "up" : "down";
}

/** A copy speaks for itself if it can. One that only its peers hear is described by them. */
function copyCard(line, overview, copy) {
  const own = line.saidBy(copy);
  const state = own?.status.state ?? overview.copies[copy] ?? "silent";
  const isHolder = overview.status.holder === copy;
  const silence = overview.status.peers.find(({ name }) => name === copy)?.silent_ms;
  const absence =
    state !== "silent"
      ? "Its peers hear it, but this console does not."
      : silence
        ? `Last heard ${span(silence)} ago.`
        : "It has not been heard.";
  const address = line.roots[copy] ? new URL(line.roots[copy]).host : "Newer than this page. Run baton console to reach it.";
  const canTake = state === "serving" && !isHolder && overview.status.holder;
  return h(
    ".node",
    { class: `${state} ${isHolder ? "holder" : ""}`, "data-copy": copy },
    h("header", h("b", `Copy ${copy}`), h("span.role", isHolder ? "Holder" : state === "serving" && "Standby")),
    h(
      ".state",
      !["serving", "catching_up"].includes(state) && symbol(state === "survivor" ? "high" : "medium"),
      words(state),
      own?.fetched != null && h("small", `${Math.floor(100 * own.fetched)}%`),
    ),
    own?.fetched != null && meter(own.fetched, { role: "progressbar" }),
    own ? own.status.waiting.map(({ reason }) => h("p", `${sentence(reason)}.`)) : h("p", absence),
    h(
      "footer",
      h("small", own && hears(own.status.peers), h("div", address)),
      canTake && guarded(line, `hand ${copy}`, "Hand over", () => handOver(line, copy), onlyFor("engineer")),
    ),
  );
}

function hears(peers) {
  const chip = ({ name, link }) => h("span.chip", { class: link !== "up" && "silent", title: words(link) }, name);
  return h(".chips", "Hears", peers.map(chip));
}

function gatewayCard(line, { status }, { name, link, silent_ms, disk_fails, simulated, spare, faulty_devices = {} }, isPaired) {
  const faults = Object.entries(faulty_devices);
  const isDriven = status.driven.includes(name);
  const silence = link === "silent" && silent_ms ? `Silent for ${span(silent_ms)}` : words(link);
  const trouble = disk_fails ? "Its disk takes no writes" : link === "up" ? "Not driven" : silence;
  const last = line.holders[0]?.gaps_ms[name];
  return h(
    ".node.gateway",
    { class: (!isDriven || faults.length > 0) && "high" },
    h("header", h("b", `Gateway ${name}`), simulated && h("small", "Simulated")),
    isPaired && h("span.role", spare ? "Spare" : isDriven && "Writer"),
    h(".state", isDriven ? `${spare ? "Hears" : "Obeys"} ${status.holder ?? "the holder"}` : [symbol("high"), trouble]),
    faults.map(([device, fault]) => h(".state", symbol("high"), `${device}: ${words(fault)}`)),
    h("small", last ? `Last gap ${gap(last)}` : "No gap seen"),
  );
}
