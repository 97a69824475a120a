// The system's alarms and the process's, as one list.
//
// A system alarm may stand just when nothing can be saved. It is then acknowledged in this browser
// alone, and that lapses when the alarm clears or changes priority.

import { announce, repeat } from "./tasks.js";

export const PRIORITIES = ["high", "medium", "low"];
const STATES = ["unacknowledged", "returned", "acknowledged", "shelved", "suppressed"];

const FOLLOW_EVERY_MS = 400;
const FRESH_MS = 1000;

export const isStanding = ({ state }) => STATES.indexOf(state) < STATES.indexOf("shelved");

/** The latest `answer` of `/v1/alarms`, and its `quality` now. */
export function followAlarms(line, signal) {
  let answer, answeredAt;
  repeat(signal, FOLLOW_EVERY_MS, async () => {
    const next = await line.get("/v1/alarms");
    if (next) [answer, answeredAt] = [next, performance.now()];
    announce();
  });
  return {
    get answer() {
      return answer;
    },
    get quality() {
      if (!answer) return "pending";
      return performance.now() - answeredAt < FRESH_MS ? answer.quality : "stale";
    },
  };
}

/** For each line, when each standing system alarm was first seen, and whether it is acknowledged. */
const notes = JSON.parse(localStorage.getItem("system alarms")) ?? {};
const keepNotes = () => localStorage.setItem("system alarms", JSON.stringify(notes));

export function systemAlarms(line) {
  const { system_alarms: active, returned_alarms: returned = [], shelved_alarms: shelved = [] } = line.overview ?? {};
  if (!active) return [];
  const standing = [...active, ...returned, ...shelved];
  const before = notes[line.name] ?? {};
  const keys = standing.map(({ name, priority, shelved_until_unix_ms: until }) => `${name} ${until ?? priority}`);
  if (String(keys) !== String(Object.keys(before))) {
    notes[line.name] = Object.fromEntries(keys.map((key) => [key, before[key] ?? { since: Date.now() }]));
    keepNotes();
  }
  return standing.map((alarm, at) => {
    const note = notes[line.name][keys[at]];
    const until = alarm.shelved_until_unix_ms;
    if (until) return { ...alarm, note, state: "shelved", since: alarm.raised_unix_ms, shelf_left_h: (until - Date.now()) / 3_600_000 };
    const isAcknowledged = alarm.acknowledged || note.isAcknowledged;
    const state = at >= active.length ? "returned" : isAcknowledged ? "acknowledged" : "unacknowledged";
    return { ...alarm, note, state, since: alarm.raised_unix_ms ?? note.since };
  });
}

export function acknowledgeHere(alarm) {
  alarm.note.isAcknowledged = true;
  keepNotes();
  announce();
}

/** `process` is the answer of `/v1/alarms`. */
export function allAlarms(line, process) {
  const raised = ({ name }) => process.journal.find((entry) => entry.name === name && entry.state === "unacknowledged");
  const rows = (process?.alarms ?? []).map((alarm) => ({ ...alarm, since: raised(alarm)?.unix_ms }));
  return [...systemAlarms(line), ...rows].map((alarm) => ({ ...alarm, line, key: `${line.name} ${alarm.name}` })).sort(byUrgency);
}

export const byUrgency = (a, b) =>
  STATES.indexOf(a.state) - STATES.indexOf(b.state) ||
  PRIORITIES.indexOf(a.priority) - PRIORITIES.indexOf(b.priority) ||
  Math.floor((b.since ?? 0) / 1000) - Math.floor((a.since ?? 0) / 1000);

/** How many alarms of each priority stand on these lines, and how many are unacknowledged or shelved. */
export function tally(lines) {
  const total = { high: 0, medium: 0, low: 0, unacknowledged: 0, shelved: 0 };
  for (const line of lines) {
    for (const [kind, count] of Object.entries(line.overview?.process_alarms ?? {})) total[kind] += count;
    for (const { priority, state } of systemAlarms(line)) {
      total[state === "shelved" ? state : priority] += 1;
      total.unacknowledged += state === "unacknowledged";
    }
  }
  return total;
}

export const isStopped = (overview) => overview.system_alarms.some(({ name }) => name === "SYS-STOPPED");
