// The horn. It sounds while an alarm of any line is unacknowledged, until it is silenced, and again for the next.

import { tally } from "./alarms.js";
import { announce } from "./tasks.js";

/** @typedef {import("./line.js").Line} Line */

const EVERY_MS = 1000;
const [BEEP_S, PITCH_HZ, LOUDNESS] = [0.35, 660, 0.2];

let plant = { lines: /** @type {Line[]} */ ([]) };
let audio = /** @type {AudioContext | undefined} */ (undefined);
/** For each line, how many unacknowledged alarms somebody has heard of. */
const heard = /** @type {Map<Line, number>} */ (new Map());

export const isHornOn = () => localStorage.getItem("horn") === "on";

/** @type {(line: Line) => number} */
const awaiting = (line) => tally([line]).unacknowledged;

/** A browser plays nothing until its page has been touched, so after a reload the horn is `blocked`. */
export function hornState() {
  if (!isHornOn()) return "off";
  if (audio?.state !== "running") return "blocked";
  return plant.lines.some((line) => awaiting(line) > (heard.get(line) ?? 0)) ? "sounding" : "on";
}

/** Silences it if it sounds, and otherwise turns it on or off. */
export function pressHorn() {
  const state = hornState();
  if (state === "sounding") plant.lines.forEach((line) => heard.set(line, awaiting(line)));
  else localStorage.setItem("horn", state === "on" ? "off" : "on");
  wake();
  announce();
}

/** @type {(ours: { lines: Line[] }) => void} */
export function keepHorn(ours) {
  plant = ours;
  addEventListener("click", wake);
  wake();
  setInterval(() => {
    const known = plant.lines.filter((line) => heard.has(line) && line.overview);
    known.forEach((line) => heard.set(line, Math.min(heard.get(line) ?? 0, awaiting(line))));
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
