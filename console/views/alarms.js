// The alarm list and the journal.

import { h } from "../dom.js";
import { plural, sentence, span, timeOfDay, words } from "../format.js";
import { acknowledgeHere, allAlarms, canSave, followAlarms, needsAcknowledging } from "../model/alarms.js";
import { ask, write } from "../model/orders.js";
import { onlyFor } from "../model/roles.js";
import { marked } from "../model/shown.js";
import { Places } from "./places.js";
import { flag, link, panel, reading, symbol, table } from "./widgets.js";

const SHELVES_H = [0.25, 1, 8, 24];
const MOST_IN_A_WRITE = 2000;
const HOUR_MS = 3_600_000;

export function alarmsPage(line, signal) {
  const [process, places] = [followAlarms(line, signal), new Places()];
  return () => h(".alarms", alarmsPanel(allAlarms(line, process), process.quality, places), journal(process));
}

export function alarmsPanel(standing, quality, places, { showsLines = false } = {}) {
  const alarms = places.arrange(standing, (alarm) => ({ ...alarm, state: "normal", note: undefined, isGone: true }));
  const waiting = alarms.filter(needsAcknowledging);
  const acknowledgeAll = () => Map.groupBy(waiting, ({ line }) => line).forEach((its, line) => acknowledge(line, its));
  const all = h("button", { disabled: !waiting.length, ...onlyFor("operator"), onclick: acknowledgeAll }, "Acknowledge all");
  const headings = ["", "Raised", ...(showsLines ? ["Line"] : []), "Tag", "Alarm", "Value>", "State", ""];
  const rows = alarms.map((alarm) => row(alarm, showsLines));
  const nothing = quality === "good" ? "No alarms." : "The process alarms are not known.";
  return panel("Alarms", [flag(quality), all], h(".scroll", places.listeners, table(headings, rows, nothing)));
}

function acknowledge(line, alarms) {
  const what = (some) => `Acknowledge ${some.length === 1 ? some[0].name : plural(some.length, "alarm")}`;
  const [system, process] = [alarms.filter(({ note }) => note), alarms.filter(({ acknowledge }) => acknowledge)];
  for (let at = 0; at < process.length; at += MOST_IN_A_WRITE) {
    const some = process.slice(at, at + MOST_IN_A_WRITE);
    write(line, what(some), Object.fromEntries(some.map(({ acknowledge }) => [acknowledge.point, 1])));
  }
  const names = system.map(({ name }) => name);
  if (!canSave(line)) system.forEach(acknowledgeHere);
  else if (names.length) ask(line, String(names), what(system), "/v1/acknowledge", { alarms: names });
}

/** Each control has a place of its own, so that a second click never finds another there. */
const slot = (isOffered, control) => h("span", { style: isOffered ? null : "visibility:hidden" }, control);

function row(alarm, showsLine) {
  const { key, line, name, watched, state } = alarm;
  const left = state === "shelved" && `, ${span(alarm.shelf_left_h * HOUR_MS)} left`;
  const button = h("button", { ...onlyFor("operator"), onclick: () => acknowledge(line, [alarm]) }, "Acknowledge");
  return h(
    "tr",
    { key, class: state, "data-alarm": name },
    h("td", symbol(alarm.priority, state)),
    h("td", alarm.since ? timeOfDay(alarm.since) : "–"),
    showsLine && h("td", h("a", { href: link(line.name, "alarms") }, line.name)),
    h("td", h("a", { href: link(line.name, ...(watched ? ["points", watched.point] : placeOf(name))) }, name)),
    h("td.text", alarm.text, h("small", alarm.condition ?? sentence(alarm.remedy))),
    h("td.number", watched && !alarm.isGone && reading(watched, watched)),
    h("td", words(state), left, state === "acknowledged" && alarm.note && !alarm.acknowledged && " here"),
    h("td", h(".actions", slot(needsAcknowledging(alarm), button), (alarm.shelve || alarm.shelvable) && shelf(line, alarm))),
  );
}

/** The page and the tag at which a system alarm's cause shows. */
function placeOf(name) {
  const [, kind, tag] = /^SYS-(SENSOR|TRIP|FORCE)-(.*)/.exec(name) ?? [];
  return { SENSOR: ["points", tag], TRIP: ["loops", tag], FORCE: ["forces"] }[kind] ?? [];
}

function shelf(line, alarm) {
  const allowed = onlyFor("operator");
  const length = (hours) => (hours < 1 ? `${60 * hours} min` : `${hours} h`);
  const shelve = (what, hours) =>
    alarm.shelve
      ? write(line, what, { [alarm.shelve.point]: hours })
      : ask(line, alarm.name, what, "/v1/shelve", { alarm: alarm.name, duration_ms: hours * HOUR_MS });
  const onsubmit = (event) => {
    event.preventDefault();
    const hours = Number(event.target.elements[0].value);
    shelve(`Shelve ${alarm.name} for ${length(hours)}`, hours);
    event.target.reset();
  };
  const lengths = h(
    "select",
    { ...allowed, required: true, "aria-label": `Shelve ${alarm.name}` },
    h("option", { value: "" }, "Shelve for…"),
    SHELVES_H.map((hours) => h("option", { value: hours }, length(hours))),
  );
  const unshelve = h("button", { ...allowed, onclick: () => shelve(`Unshelve ${alarm.name}`, 0) }, "Unshelve");
  return [
    slot(!["shelved", "normal"].includes(alarm.state), h("form.entry", { onsubmit }, lengths, h("button", allowed, "Shelve"))),
    slot(alarm.state === "shelved", unshelve),
  ];
}

/** An expression has only words, and a code has both. */
function valueOf({ name, value, unit, words: meaning, forced }) {
  const shown = marked([], name, { value, quality: forced ? "forced" : "good" });
  return reading(shown, { unit }, { spell: (text) => meaning ?? text });
}

function journal({ answer, quality }) {
  const { journal: process = [], system_journal: system = [] } = answer ?? {};
  const ofSystem = ({ unix_ms, subject: name, priority, text, who }) => {
    const [, state, rest] = /^(\w+):? ?(.*)/s.exec(text);
    return { unix_ms, name, priority, state, text: who ? `By ${who} ${rest}`.trim() : rest, value: null };
  };
  const entries = [...process, ...system.map(ofSystem)].sort((a, b) => b.unix_ms - a.unix_ms);
  const row = (entry) =>
    h(
      "tr",
      h("td.number.muted", entry.sequence),
      h("td", entry.unix_ms ? timeOfDay(entry.unix_ms) : "–"),
      h("td", entry.priority && symbol(entry.priority, "past")),
      h("td", entry.name),
      h("td.text", entry.text),
      h("td.number", valueOf(entry)),
      h("td", entry.state === "unacknowledged" ? "Raised" : words(entry.state), entry.found && h("span.muted", " (found so)")),
    );
  const headings = ["No.>", "Time", "", "Tag", "Alarm", "Value>", "Change"];
  const size = h("span.muted", plural(entries.length, "entry", "entries"));
  const nothing = quality === "good" ? "Nothing has happened yet." : "The journal is not known.";
  return panel("Journal", [flag(quality), answer && size], h(".scroll", table(headings, entries.map(row), nothing)));
}
