// Which lines there are, and who is looking at them.

import { byName } from "../format.js";
import { call, introduce, learnSecondRoots } from "./api.js";
import { Line } from "./line.js";
import { actAs } from "./roles.js";
import { announce, repeat } from "./tasks.js";
import { inTurns, shortestRound } from "./turns.js";

const GLANCE_EVERY_MS = 1000;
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
  const trustedForMs = TRUSTED_ROUNDS * shortestRound(lines, GLANCE_EVERY_MS);
  return inTurns(lines, signal, GLANCE_EVERY_MS, (line, patienceMs) => line.glance(trustedForMs, patienceMs));
}

/** Those whose names have this text, or match it as a pattern with `*` and `?`. A whole name stands for that line alone. */
export function linesMatching(lines, filter) {
  const text = filter.trim().toLowerCase();
  const named = lines.filter(({ name }) => name.toLowerCase() === text);
  if (named.length) return named;
  const escaped = text.replace(/[^\w*?]/g, (sign) => `\\${sign}`);
  const source = escaped.replace(/\*+/g, ".*").replaceAll("?", ".");
  const pattern = new RegExp(/[*?]/.test(text) ? `^${source}$` : source);
  return lines.filter(({ name }) => pattern.test(name.toLowerCase()));
}
