// Which lines there are, and who is looking at them.

import { byName } from "../format.js";
import { call, introduce } from "./api.js";
import { Line } from "./line.js";
import { repeat, sleep } from "./tasks.js";

const GLANCES_A_SECOND = 200;
/** Without this bound, calls that queue inside a busy browser time out and pass for dead copies. */
const AT_ONCE = 24;
/** A line whose turn has not come for this many rounds is shown as not known. */
const TRUSTED_ROUNDS = 5;

/** Asks the copy that served the page or, if that has died since, one that we have heard of. */
export async function openPlant() {
  const remembered = JSON.parse(localStorage.getItem("named copies")) ?? [];
  const others = remembered.filter(([root]) => root !== location.origin);
  others.forEach((copy) => introduce(...copy));
  let failure;
  for (const [root] of [[location.origin], ...others]) {
    try {
      const [directory, me] = await Promise.all([call(root, "/v1/plant"), call(root, "/v1/me")]);
      const copiesOf = ([line, roots]) => Object.entries(roots).map(([copy, root]) => [root, line, copy]);
      const copies = Object.entries(directory.lines).flatMap(copiesOf);
      copies.forEach((copy) => introduce(...copy));
      localStorage.setItem("named copies", JSON.stringify(copies.slice(0, 15)));
      const names = Object.keys(directory.lines).sort(byName);
      return { me, lines: names.map((name) => new Line(name, directory.lines[name])) };
    } catch (error) {
      if (error.status === 401) throw error;
      failure = error;
    }
  }
  throw failure;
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
