// The alarm list and the journal.

import { h } from "../dom.js";
import { number, plain, plural, sentence, span, timeOfDay, unit, words } from "../format.js";
import { allAlarms } from "../model/alarms.js";
import { acknowledgeSystemAlarms, write } from "../model/orders.js";
import { announce, repeat } from "../model/tasks.js";
import { choice, entry, flag, link, panel, receipt, symbol, table } from "./widgets.js";

const SHELVES_H = [0.25, 1, 8, 24];
const BREADTHS = [
  [false, "Standing"],
  [true, "All"],
];
const HOUR_MS = 3_600_000;
const QUALITIES = { provisional: "unconfirmed", survivor: "unconfirmed" };

const needsAcknowledging = ({ state }) => ["unacknowledged", "returned"].includes(state);

export function alarmsPage(line, signal, me) {
  let showsAll = false;
  let [process, quality] = [undefined, "pending"];
  repeat(signal, 500, async () => {
    const source = line.saidBy(line.source);
    const answer = await line.get(`/v1/alarms?all=${showsAll}`);
    process = answer ?? process;
    if (answer) quality = QUALITIES[source.status.state] ?? (source.spare < 0 ? "stale" : "good");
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
    const receipts = [receipt(line, "alarms"), receipt(line, "system alarms")];
    const breadth = choice(BREADTHS, showsAll, (wanted) => (showsAll = wanted));
    const nothing = quality === "good" ? "No alarms." : "The process alarms are not known.";
    return h(
      ".alarms",
      panel("Alarms", [flag(quality), receipts, breadth, all], h(".scroll", alarmList(line, me, alarms, nothing))),
      journal(process?.journal ?? []),
    );
  };
}

function alarmList(line, me, alarms, whenEmpty) {
  const headings = ["", "Raised", "Tag", "Alarm", "Value>", "Limit>", "State", ""];
  return table(
    headings,
    alarms.map((alarm) => row(line, me, alarm)),
    whenEmpty,
  );
}

function acknowledge(line, alarms) {
  const ofSystem = alarms.filter(({ acknowledge }) => !acknowledge).map(({ name }) => name);
  if (ofSystem.length) acknowledgeSystemAlarms(line, ofSystem);
  const points = alarms.filter(({ acknowledge }) => acknowledge).map(({ acknowledge }) => [acknowledge.point, 1]);
  if (points.length) write(line, "alarms", Object.fromEntries(points));
}

function row(line, me, alarm) {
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
    h("td.number", alarm.limit && limit(line, me, alarm.limit)),
    h("td", words(state), left, alarm.acknowledged_by && ` by ${alarm.acknowledged_by}`),
    h("td", h(".actions", needsAcknowledging(alarm) && button, alarm.shelve && shelf(line, alarm))),
  );
}

function limit(line, me, field) {
  const box = me.role === "engineer" && entry(line, field, { subject: "alarms" });
  return h(".limit", h("span", { "data-point": field.point }, number(field.value, field)), box);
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
  const row = (change) =>
    h(
      "tr",
      h("td.number.muted", change.sequence),
      h("td", change.unix_ms ? timeOfDay(change.unix_ms) : "–"),
      h("td", symbol(change.priority, "past")),
      h("td", change.name),
      h("td.text", change.text),
      h("td.number", change.value_name ? words(change.value_name) : change.value === null ? "–" : plain(change.value)),
      h("td", change.state === "unacknowledged" ? "Raised" : words(change.state)),
    );
  const headings = ["No.>", "Time", "", "Tag", "Alarm", "Value>", "Change"];
  const size = h("span.muted", plural(entries.length, "entry", "entries"));
  return panel("Journal", size, h(".scroll", table(headings, entries.map(row), "Nothing has happened yet.")));
}
