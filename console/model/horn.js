// The horn. It sounds while an alarm of any line is unacknowledged, until it is silenced, and again for the next.

import { needsAcknowledging, systemAlarms } from "./alarms.js";
import { announce } from "./tasks.js";

/** @typedef {import("./line.js").Line} Line */
/**
 * What is unacknowledged: how many process alarms, the latest raising of one, and the system's own, by name.
 * @typedef {{ count: number, raising: string, system: Map<string, Raising> }} Awaiting
 * @typedef {{ state: string, priority: string, raised_unix_ms: number | null }} Raising
 */

const EVERY_MS = 1000;
const [BEEP_S, PITCH_HZ, LOUDNESS] = [0.35, 660, 0.2];

let plant = { lines: /** @type {Line[]} */ ([]) };
let audio = /** @type {AudioContext | undefined} */ (undefined);
/** For each line, what somebody has heard of. */
const heard = /** @type {Map<Line, Awaiting>} */ (new Map());
/** For each line with news, how many alarms awaited somebody then. While as many do, it has at most returned. */
const calling = /** @type {Map<Line, number>} */ (new Map());

export const isHornOn = () => localStorage.getItem("horn") === "on";

/** @type {(line: Line) => Awaiting} */
const awaiting = (line) => ({
  count: line.overview?.process_alarms?.unacknowledged ?? 0,
  raising: line.overview?.latest_raising ?? "",
  system: new Map(systemAlarms(line).filter(needsAcknowledging).map((alarm) => [alarm.name, alarm])),
});

/**
 * A raising gets its time only once it is saved.
 * @type {(now: Raising, then: Raising | undefined) => boolean}
 */
const isNew = (now, then) =>
  now.priority !== then?.priority ||
  (then.state === "returned" && now.state !== "returned") ||
  Boolean(now.raised_unix_ms && then.raised_unix_ms && now.raised_unix_ms !== then.raised_unix_ms);

/** @type {(line: Line) => boolean} */
function hasNews(line) {
  const [now, then] = [awaiting(line), heard.get(line) ?? { count: 0, raising: "", system: new Map() }];
  const isMore = now.count > then.count || now.raising > then.raising;
  if (isMore || [...now.system].some(([name, it]) => isNew(it, then.system.get(name)))) {
    calling.set(line, now.count + now.system.size);
  } else if (line.overview?.process_alarms && now.count + now.system.size < (calling.get(line) ?? 0)) {
    calling.delete(line);
  }
  return calling.has(line);
}

/** A browser plays nothing until its page has been touched, so after a reload the horn is `blocked`. */
export function hornState() {
  if (!isHornOn()) return "off";
  if (audio?.state !== "running") return "blocked";
  return plant.lines.some(hasNews) ? "sounding" : "on";
}

/** Silences it if it sounds, and otherwise turns it on or off. */
export function pressHorn() {
  const state = hornState();
  if (state === "sounding") plant.lines.forEach((line) => heard.set(line, awaiting(line)));
  else localStorage.setItem("horn", state === "on" ? "off" : "on");
  calling.clear();
  wake();
  announce();
}

/** @type {(ours: { lines: Line[] }) => void} */
export function keepHorn(ours) {
  plant = ours;
  addEventListener("click", wake);
  wake();
  setInterval(() => {
    const known = plant.lines.filter((line) => line.overview?.process_alarms && !hasNews(line));
    known.forEach((line) => heard.set(line, awaiting(line)));
    if (audio && hornState() === "sounding") beep(audio);
  }, EVERY_MS);
}

function wake() {
  if (isHornOn()) (audio ??= new AudioContext()).resume();
}

/** @type {(audio: AudioContext) => void} */
function beep(audio) {
  const tone = new OscillatorNode(audio, { type: "square", frequency: PITCH_HZ });
  tone.connect(new GainNode(audio, { gain: LOUDNESS })).connect(audio.destination);
  tone.start();
  tone.stop(audio.currentTime + BEEP_S);
}
