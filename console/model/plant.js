// Which lines there are, and who is looking at them.

import { byName } from "../format.js";
import { call, learnRoutes } from "./api.js";
import { Line } from "./line.js";
import { repeat, sleep } from "./tasks.js";

const GLANCES_A_SECOND = 200;
/** Without this bound, calls that queue inside a busy browser time out and pass for dead copies. */
const AT_ONCE = 24;
/** A line whose turn has not come for this many rounds is shown as not known. */
const TRUSTED_ROUNDS = 5;

/** Asks the copy that served the page or, if that has died since, one that we have heard of. */
export async function openPlant() {
  const remembered = JSON.parse(localStorage.getItem("copies")) ?? [];
  let failure;
  for (const root of [location.origin, ...remembered]) {
    try {
      const [directory, me] = await Promise.all([call(root, "/v1/plant"), call(root, "/v1/me")]);
      learnRoutes(directory.second_roots);
      const roots = Object.values(directory.lines).flatMap(Object.values);
      const onEither = roots.flatMap((first) => [first, directory.second_roots?.[first] ?? []].flat());
      localStorage.setItem("copies", JSON.stringify(onEither.slice(0, 15)));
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
