// The alarm list and the journal.

import { h } from "../dom.js";
import { number, plural, sentence, span, timeOfDay, unit, words } from "../format.js";
import { acknowledgeHere, allAlarms, followAlarms } from "../model/alarms.js";
import { write } from "../model/orders.js";
import { lacks, onlyFor } from "../model/roles.js";
import { Places } from "./places.js";
import { flag, link, panel, symbol, table } from "./widgets.js";

const SHELVES_H = [0.25, 1, 8, 24];
const HOUR_MS = 3_600_000;

const needsAcknowledging = ({ state }) => ["unacknowledged", "returned"].includes(state);

export function alarmsPage(line, signal) {
  const [process, places] = [followAlarms(line, signal), new Places()];
  const cleared = (alarm) => ({ ...alarm, state: "normal", note: undefined });

  return () => {
    const { answer, quality } = process;
    const alarms = places.arrange(allAlarms(line, answer), cleared);
    const waiting = alarms.filter((alarm) => needsAcknowledging(alarm) && (alarm.note || !lacks("operator")));
    const all = h(
      "button",
      { disabled: !waiting.length, onclick: () => acknowledge(line, waiting) },
      "Acknowledge all",
    );
    const nothing = quality === "good" ? "No alarms." : "The process alarms are not known.";
    return h(
      ".alarms",
      panel("Alarms", [flag(quality), all], h(".scroll", places.listeners, alarmList(line, alarms, nothing))),
      journal(answer?.journal ?? []),
    );
  };
}

function alarmList(line, alarms, whenEmpty) {
  const headings = ["", "Raised", "Tag", "Alarm", "Value>", "State", ""];
  return table(
    headings,
    alarms.map((alarm) => row(line, alarm)),
    whenEmpty,
  );
}

function acknowledge(line, alarms) {
  alarms.filter(({ note }) => note).forEach(acknowledgeHere);
  const saved = alarms.filter(({ acknowledge }) => acknowledge);
  const what = `Acknowledge ${saved.length === 1 ? saved[0].name : plural(saved.length, "alarm")}`;
  if (saved.length) write(line, what, Object.fromEntries(saved.map(({ acknowledge }) => [acknowledge.point, 1])));
}

/** Each control has a place of its own, so that a second click never finds another there. */
const slot = (isOffered, control) => h("span", { style: isOffered ? null : "visibility:hidden" }, control);

function row(line, alarm) {
  const { name, watched, state } = alarm;
  const left = state === "shelved" && `, ${span(alarm.shelf_left_h * HOUR_MS)} left`;
  const allowed = alarm.acknowledge && onlyFor("operator");
  const button = h("button", { ...allowed, onclick: () => acknowledge(line, [alarm]) }, "Acknowledge");
  return h(
    "tr",
    { key: name, class: state, "data-alarm": name },
    h("td", symbol(alarm.priority, state)),
    h("td", alarm.since ? timeOfDay(alarm.since) : "–"),
    h("td", h("a", { href: watched ? link(line.name, "points", watched.point) : link(line.name) }, name)),
    h("td.text", alarm.text, h("small", alarm.condition ?? sentence(alarm.remedy))),
    h("td.number", watched && `${number(watched.value, watched)} ${unit(watched)}`),
    h("td", words(state), left, alarm.note?.isAcknowledged && " here"),
    h("td", h(".actions", slot(needsAcknowledging(alarm), button), alarm.shelve && shelf(line, alarm))),
  );
}

function shelf(line, alarm) {
  const allowed = onlyFor("operator");
  const length = (hours) => (hours < 1 ? `${60 * hours} min` : `${hours} h`);
  const shelve = (what, hours) => write(line, what, { [alarm.shelve.point]: hours });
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

function journal(entries) {
  const row = (entry) =>
    h(
      "tr",
      h("td.number.muted", entry.sequence),
      h("td", entry.unix_ms ? timeOfDay(entry.unix_ms) : "–"),
      h("td", symbol(entry.priority, "past")),
      h("td", entry.name),
      h("td.text", entry.text),
      h("td.number", entry.value === null ? "–" : +entry.value.toPrecision(5)),
      h("td", entry.state === "unacknowledged" ? "Raised" : words(entry.state)),
    );
  const headings = ["No.>", "Time", "", "Tag", "Alarm", "Value>", "Change"];
  const size = h("span.muted", plural(entries.length, "entry", "entries"));
  return panel("Journal", size, h(".scroll", table(headings, entries.map(row), "Nothing has happened yet.")));
}
