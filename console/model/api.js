// Calls to one copy. Nothing here repeats a call, except a GET on the copy's other network.

import { sleep } from "./tasks.js";

/** A copy answers from memory, so one that takes this long is frozen or cut off. */
export const PROMPTLY_MS = 1500;
/** A code cannot be tried twice, so its answer is worth waiting for. */
const SIGN_IN_MS = 20000;
/** A stream speaks every second. */
const LONGEST_SILENCE_MS = 2500;

/** A network that fails may say nothing, so a GET that has no answer by now takes the other too. */
const HEAD_START_MS = 250;

/** For each copy on two networks, both its roots. The one that answered last comes first. */
const routes = new Map();

export function learnRoutes(secondRoots = {}) {
  for (const [first, second] of Object.entries(secondRoots)) {
    routes.set(first, location.origin === second ? [second, first] : [first, second]);
  }
}

/** The copy answered, and said no. */
export class Refusal extends Error {
  constructor(status, detail) {
    super(detail);
    this.status = status;
  }
}

/** The token lasts as long as the tab, and is never part of an address. */
export function signIn(token) {
  sessionStorage.setItem("token", token.trim());
}

/** Only the copy that served the page knows the code. The token that it gives is good at every copy. */
export async function signInWithCode(code) {
  signIn((await call(location.origin, "/sign-in", { body: { code }, patience: SIGN_IN_MS })).token);
}

export const hasToken = () => Boolean(sessionStorage.getItem("token"));

export async function call(root, path, { body, patience = PROMPTLY_MS } = {}) {
  return (await send(root, path, body, AbortSignal.timeout(patience))).json();
}

/** Yields the data of each server-sent event. It throws if the copy falls silent. */
export async function* stream(root, path, body, signal) {
  const ended = new AbortController();
  const watchdog = () => setTimeout(() => ended.abort(), LONGEST_SILENCE_MS);
  let [timer, unread] = [watchdog(), ""];
  try {
    const response = await send(root, path, body, AbortSignal.any([signal, ended.signal]));
    const reader = response.body.pipeThrough(new TextDecoderStream()).getReader();
    for (let piece; !(piece = await reader.read()).done;) {
      clearTimeout(timer);
      timer = watchdog();
      const lines = (unread + piece.value).split("\n");
      unread = lines.pop();
      for (const line of lines) if (line.startsWith("data:")) yield JSON.parse(line.slice(5));
    }
  } finally {
    clearTimeout(timer);
    ended.abort();
  }
}

async function send(root, path, body, signal) {
  const headers = { Authorization: `Bearer ${sessionStorage.getItem("token")}` };
  const post = body && { method: "POST", body: JSON.stringify(body) };
  const [usual, other] = routes.get(root) ?? [root];
  const ask = (route) => fetch(route + path, { headers, signal, ...post });
  const response = await (other && !post ? askEither(root, ask) : ask(usual));
  if (!response.ok) throw new Refusal(response.status, (await response.json()).detail);
  return response;
}

async function askEither(root, ask) {
  const [usual, other] = routes.get(root);
  const first = ask(usual).then((response) => [response, usual, other]);
  const early = await Promise.race([first.catch(() => null), sleep(HEAD_START_MS)]);
  const second = () => ask(other).then((response) => [response, other, usual]);
  const [response, ...order] = early ?? (await Promise.any([first, second()]));
  routes.set(root, order);
  return response;
}
