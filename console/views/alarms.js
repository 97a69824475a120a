// The alarm list and the journal.

import { h } from "../dom.js";
import { number, plural, sentence, span, timeOfDay, unit, words } from "../format.js";
import { acknowledgeHere, allAlarms } from "../model/alarms.js";
import { write } from "../model/orders.js";
import { announce, repeat } from "../model/tasks.js";
import { flag, link, panel, receipt, symbol, table } from "./widgets.js";

const SHELVES_H = [0.25, 1, 8, 24];
const HOUR_MS = 3_600_000;

const needsAcknowledging = ({ state }) => ["unacknowledged", "returned"].includes(state);

export function alarmsPage(line, signal) {
  let [process, quality] = [undefined, "pending"];
  repeat(signal, 500, async () => {
    const answer = await line.get("/v1/alarms");
    process = answer ?? process;
    if (answer) quality = answer.quality ?? "unconfirmed";
    else if (process) quality = "stale";
    announce();
  });

  return () => {
    const alarms = allAlarms(line, process);
    const waiting = alarms.filter(needsAcknowledging);
    const all = h(
      "button",
      { disabled: !waiting.length, onclick: () => acknowledge(line, waiting) },
      "Acknowledge all",
    );
    const nothing = quality === "good" ? "No alarms." : "The process alarms are not known.";
    return h(
      ".alarms",
      panel("Alarms", [flag(quality), receipt(line, "alarms"), all], h(".scroll", alarmList(line, alarms, nothing))),
      journal(process?.journal ?? []),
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
  const points = alarms.filter(({ acknowledge }) => acknowledge).map(({ acknowledge }) => [acknowledge.point, 1]);
  if (points.length) write(line, "alarms", Object.fromEntries(points));
}

function row(line, alarm) {
  const { name, watched, state } = alarm;
  const left = state === "shelved" && `, ${span(alarm.shelf_left_h * HOUR_MS)} left`;
  const button = h("button", { onclick: () => acknowledge(line, [alarm]) }, "Acknowledge");
  return h(
    "tr",
    { key: name, class: state, "data-alarm": name },
    h("td", symbol(alarm.priority, state)),
    h("td", alarm.since ? timeOfDay(alarm.since) : "–"),
    h("td", h("a", { href: watched ? link(line.name, "points", watched.point) : link(line.name) }, name)),
    h("td.text", alarm.text, h("small", alarm.condition ?? sentence(alarm.remedy))),
    h("td.number", watched && `${number(watched.value, watched)} ${unit(watched)}`),
    h("td", words(state), left, alarm.note?.isAcknowledged && " here"),
    h("td", h(".actions", needsAcknowledging(alarm) && button, alarm.shelve && shelf(line, alarm))),
  );
}

function shelf(line, alarm) {
  const shelve = (hours) => write(line, "alarms", { [alarm.shelve.point]: hours });
  if (alarm.state === "shelved") return h("button", { onclick: () => shelve(0) }, "Unshelve");
  const onchange = ({ target }) => {
    shelve(Number(target.value));
    target.selectedIndex = 0;
  };
  const option = (hours) => h("option", { value: hours }, hours < 1 ? `${60 * hours} min` : `${hours} h`);
  return h(
    "select",
    { onchange, "aria-label": `Shelve ${alarm.name}` },
    h("option", "Shelve for…"),
    SHELVES_H.map(option),
  );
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
