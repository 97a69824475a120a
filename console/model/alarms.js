// The system's alarms and the process's, as one list.

export const PRIORITIES = ["high", "medium", "low"];
const STATES = ["unacknowledged", "returned", "acknowledged", "shelved", "suppressed", "normal"];

/** An acknowledgement lapses when its alarm clears or changes priority. */
export function systemAlarms(line) {
  return (line.overview?.system_alarms ?? []).map((alarm) => ({
    ...alarm,
    since: line.answeredAt(line.overview.status.copy) - alarm.raised_ms_ago,
    state: alarm.acknowledged_by ? "acknowledged" : "unacknowledged",
  }));
}

/** `process` is the answer of `/v1/alarms`. */
export function allAlarms(line, process) {
  const raised = ({ name }) => process.journal.find((entry) => entry.name === name && entry.state === "unacknowledged");
  const rows = (process?.alarms ?? []).map((alarm) => ({ ...alarm, since: raised(alarm)?.unix_ms }));
  return [...systemAlarms(line), ...rows].sort(
    (a, b) =>
      STATES.indexOf(a.state) - STATES.indexOf(b.state) ||
      PRIORITIES.indexOf(a.priority) - PRIORITIES.indexOf(b.priority) ||
      Math.floor((b.since ?? 0) / 1000) - Math.floor((a.since ?? 0) / 1000),
  );
}

/** How many alarms of each priority stand on these lines, and how many are unacknowledged. */
export function tally(lines) {
  const total = { high: 0, medium: 0, low: 0, unacknowledged: 0 };
  for (const line of lines) {
    for (const [kind, count] of Object.entries(line.overview?.process_alarms ?? {})) total[kind] += count;
    for (const { priority, state } of systemAlarms(line)) {
      total[priority] += 1;
      total.unacknowledged += state === "unacknowledged";
    }
  }
  return total;
}

export const isStopped = (overview) => overview.system_alarms.some(({ name }) => name === "SYS-STOPPED");
