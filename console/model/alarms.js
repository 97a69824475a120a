// The system's alarms and the process's, as one list.
//
// A system alarm may stand just when nothing can be saved. An operator can then acknowledge it in this tab
// alone. That lapses when they sign out, when the line can save again, and when the alarm clears or changes priority.

import { Poll } from "./polls.js";
import { marked } from "./shown.js";
import { announce } from "./tasks.js";

export const PRIORITIES = ["high", "medium", "low"];
const STATES = ["unacknowledged", "returned", "acknowledged", "shelved", "suppressed"];

export const isStanding = ({ state }) => STATES.indexOf(state) < STATES.indexOf("shelved");

export const needsAcknowledging = ({ state }) => ["unacknowledged", "returned"].includes(state);

/** The latest `answer` of `/v1/alarms`, and its `quality` now. */
export function followAlarms(line, signal) {
  const poll = new Poll(signal, () => line.get("/v1/alarms"));
  return {
    get answer() {
      return poll.answer;
    },
    get quality() {
      return poll.quality(poll.answer?.quality);
    },
    get isFresh() {
      return poll.quality() === "good";
    },
  };
}

/** For each line, when each standing system alarm was first seen, and whether it is acknowledged. */
const notes = JSON.parse(sessionStorage.getItem("system alarms")) ?? {};
const keepNotes = () => sessionStorage.setItem("system alarms", JSON.stringify(notes));

export function systemAlarms(line) {
  const { system_alarms: active, returned_alarms: returned = [], shelved_alarms: shelved = [] } = line.overview ?? {};
  if (!active) return [];
  const standing = [...active, ...returned, ...shelved];
  const before = notes[line.name] ?? {};
  const keys = standing.map(({ name, priority, shelved_until_unix_ms: until }) => `${name} ${until ?? priority}`);
  if (String(keys) !== String(Object.keys(before))) {
    notes[line.name] = Object.fromEntries(keys.map((key) => [key, before[key] ?? { since: line.now }]));
    keepNotes();
  }
  return standing.map((alarm, at) => {
    const note = notes[line.name][keys[at]];
    const until = alarm.shelved_until_unix_ms;
    if (until) return { ...alarm, note, state: "shelved", since: alarm.raised_unix_ms, shelf_left_h: (until - line.now) / 3_600_000 };
    const isAcknowledged = alarm.acknowledged || (note.isAcknowledged && !canSave(line));
    const state = at >= active.length ? "returned" : isAcknowledged ? "acknowledged" : "unacknowledged";
    return { ...alarm, note, state, since: alarm.raised_unix_ms ?? note.since };
  });
}

export function canSave({ source, overview }) {
  const isStuck = overview?.system_alarms.some(({ name, priority }) => name === "SYS-OUT-OF-SYNC" && priority === "high");
  return Boolean(source) && overview.spare >= 0 && !isStuck;
}

export function acknowledgeHere(alarm) {
  alarm.note.isAcknowledged = true;
  keepNotes();
  announce();
}

/** With the `answer` of `/v1/alarms`, and whether it `isFresh`. */
export function allAlarms(line, { answer, isFresh } = {}) {
  const raised = ({ name }) => answer.journal.find((entry) => entry.name === name && entry.state === "unacknowledged");
  const rows = (answer?.alarms ?? []).map(({ watched, ...alarm }) => {
    const quality = isFresh ? (watched.quality ?? answer.quality) : "stale";
    return { ...alarm, watched: marked(line.forces, watched.point, { ...watched, quality }), since: raised(alarm)?.unix_ms };
  });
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
      total.unacknowledged += needsAcknowledging({ state });
    }
  }
  return total;
}

export const isStopped = (overview) => overview.system_alarms.some(({ name }) => name === "SYS-STOPPED");
