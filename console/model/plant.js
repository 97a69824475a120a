// Which lines there are, and who is looking at them.

import { byName } from "../format.js";
import { call, introduce, learnSecondRoots } from "./api.js";
import { Line } from "./line.js";
import { actAs } from "./roles.js";
import { announce, repeat, sleep } from "./tasks.js";

const GLANCES_A_SECOND = 200;
/** Without this bound, calls that queue inside a busy browser time out and pass for dead copies. */
const AT_ONCE = 24;
/** A line whose turn has not come for this many rounds is shown as not known. */
const TRUSTED_ROUNDS = 5;
/** The copies that are tried in turn, when the one that served the page is dead. */
const MOST_TRIED = 15;
const DIRECTORY_EVERY_MS = 3000;

/** Asks the copy that served the page or, if that has died since, one that it has told us of. */
export async function openPlant() {
  const { directory, isCurrent } = await findDirectory();
  const others = meet(directory).slice(0, MOST_TRIED);
  const me = await askWhoWeAre(isCurrent ? [location.origin] : others.filter((root) => root !== location.origin));
  actAs(me.role);
  const plant = { me, lines: linesIn(directory, []) };
  repeat(new AbortController().signal, DIRECTORY_EVERY_MS, () => followDirectory(plant));
  return plant;
}

/** Lines come and go, and so do their copies. `plant.lines` is then another list. */
async function followDirectory(plant) {
  const { directory, isCurrent } = await findDirectory().catch(() => ({}));
  if (!isCurrent) return;
  meet(directory);
  const lines = linesIn(directory, plant.lines);
  if (lines.length === plant.lines.length && lines.every((line, at) => line === plant.lines[at])) return;
  plant.lines = lines;
  announce();
}

/** Learns who answers where, and gives every root. */
function meet(directory) {
  const copiesOf = ([line, roots]) => Object.entries(roots).map(([copy, root]) => [root, line, copy]);
  const copies = Object.entries(directory.lines).flatMap(copiesOf);
  copies.forEach((copy) => introduce(...copy));
  learnSecondRoots(directory.second_roots);
  return copies.map(([root]) => root);
}

function linesIn({ lines }, before) {
  const known = new Map(before.map((line) => [JSON.stringify([line.name, line.roots]), line]));
  const entries = Object.entries(lines).sort(([a], [b]) => byName(a, b));
  return entries.map((entry) => known.get(JSON.stringify(entry)) ?? new Line(...entry));
}

/** It says whom we sign for at each address, so no other copy is believed: one could name itself as every copy. */
async function findDirectory() {
  try {
    const directory = await call(location.origin, "/v1/plant");
    localStorage.setItem("directory", JSON.stringify(directory));
    return { directory, isCurrent: true };
  } catch (error) {
    const directory = JSON.parse(localStorage.getItem("directory"));
    if (error.status === 401 || !directory) throw error;
    return { directory, isCurrent: false };
  }
}

async function askWhoWeAre([root, ...others]) {
  return call(root, "/v1/me").catch((error) => {
    if (error.status === 401 || others.length === 0) throw error;
    return askWhoWeAre(others);
  });
}

/** Asks every line in turn, again and again. Gives an object whose `roundMs` says how often. */
export function survey(lines, signal) {
  const progress = { roundMs: Math.max(1000, (1000 * lines.length) / GLANCES_A_SECOND) };
  const shortestRoundMs = progress.roundMs;
  const queue = lines.map((line, place) => ({ line, due: performance.now() + (1000 * place) / GLANCES_A_SECOND }));
  const askNext = async () => {
    const { line, due, last } = queue.shift();
    await sleep(due - performance.now());
    const now = performance.now();
    if (last) progress.roundMs += (now - last - progress.roundMs) / AT_ONCE;
    if (!signal.aborted) await line.glance(TRUSTED_ROUNDS * shortestRoundMs);
    queue.push({ line, due: now + shortestRoundMs, last: now });
  };
  lines.slice(0, AT_ONCE).forEach(() => repeat(signal, 0, askNext));
  return progress;
}
