// Calls to one copy. Nothing here repeats a call.

import { clamp } from "../format.js";
import { bind } from "./binding.js";

/** A copy answers from memory, so one that takes this long is frozen or cut off. */
export const PROMPTLY_MS = 1500;
/** A code cannot be tried twice, so its answer is worth waiting for. */
const SIGN_IN_MS = 20000;
/** A stream speaks every 400 ms, once it is open. */
const [OPENING_MS, LONGEST_SILENCE_MS] = [2500, 850];

/** A stream that has fallen this far behind is given up, since its values are old. */
const LONGEST_LAG_MS = 1000;
/** How much quicker than a copy's clock ours may run. */
const DRIFT = 1.25;
/** The most by which the date of an answer is behind its copy's clock. */
const DATE_LAGS_MS = 1000;

/** By root: the addresses of a copy that is on two networks, the one to try first. */
const ways = new Map();
/** By root: the `line` and `copy` that should answer there, its `realm`, and the token as `bound` to those. */
const audiences = new Map();

/** By root: what the copy's clock had read, in `theirs`, by the time `at` which its last answer came. */
const clocks = new Map();
/** By root: the copy's time of day, less `performance.now()`. */
const offsets = new Map();

/** The copy answered, and said no. */
export class Refusal extends Error {
  /** @param {number} status @param {string} detail @param {"none" | "stops" | "unknown"} effect what the request has changed */
  constructor(status, detail, effect = "unknown") {
    super(detail);
    this.status = status;
    this.effect = effect;
  }
}

/** The token lasts as long as the tab, and is never part of an address. */
export function signIn(token) {
  sessionStorage.clear();
  sessionStorage.setItem("token", token.trim());
}

export function signOut() {
  sessionStorage.clear();
  location.assign("/");
}

/** Only the copy that served the page knows the code. The token that it gives is good at every copy. */
export async function signInWithCode(code) {
  signIn((await call(location.origin, "/sign-in", { body: { code }, patience: SIGN_IN_MS })).token);
}

export const hasToken = () => Boolean(sessionStorage.getItem("token"));

/** Says which copy answers at `root`. Only the one that served the page can be called without this. */
export function introduce(root, line, copy) {
  const known = audiences.get(root);
  if (known?.line !== line || known.copy !== copy) audiences.set(root, { line, copy });
}

/** The time of day at a copy. Its history and its records go by that, whatever the browser's clock says. */
export const timeAt = (root) => (offsets.has(root) ? Math.round(performance.now() + offsets.get(root)) : Date.now());

/** A date has only whole seconds, so the time is moved no further than it must be to agree with each. */
function noteTime(root, askedAt, response) {
  const [date, now] = [Date.parse(response.headers.get("date")), performance.now()];
  if (date) offsets.set(root, clamp(offsets.get(root) ?? Date.now() - now, date - now, date + DATE_LAGS_MS - askedAt));
}

/** `seconds` gives each root's address on the second network. */
export function learnSecondRoots(seconds = {}) {
  for (const pair of Object.entries(seconds).filter(([root, second]) => !ways.get(root)?.includes(second))) {
    ways.set(pair[0], pair[1] === location.origin ? pair.toReversed() : pair);
  }
}

/** A failure is not repeated, but sends the next call by the other network. */
async function fetchFrom(root, path, options) {
  const way = ways.get(root)?.[0] ?? root;
  return fetch(way + path, options).catch((error) => {
    if (ways.get(root)?.[0] === way && options.signal.reason?.name !== "AbortError") ways.get(root).reverse();
    throw error;
  });
}

export async function call(root, path, { body, patience = PROMPTLY_MS } = {}) {
  return (await send(root, path, body, AbortSignal.timeout(patience))).json();
}

/**
 * A change, which the copy does not begin once we have given it up.
 * A write with a `key` is made once, however often it is sent.
 */
export async function change(root, path, { body, patience, key }) {
  if (!(performance.now() - clocks.get(root)?.at < patience)) await call(root, "/v1/me");
  const { theirs, at } = clocks.get(root);
  const headers = { "baton-deadline-ms": Math.floor(theirs + (performance.now() - at + patience) / DRIFT) };
  if (key) headers["idempotency-key"] = key;
  return (await send(root, path, body, AbortSignal.timeout(patience), headers)).json();
}

/** Whether the copy answers at all, by the way that a call would take now. It costs the copy next to nothing. */
export const probe = (root) => fetch(`${ways.get(root)?.[0] ?? root}/icon.svg`, { cache: "no-store", signal: AbortSignal.timeout(PROMPTLY_MS) }).then(() => true, () => false);

/** Yields the data of each server-sent event. It throws if the copy falls silent, or its events come late. */
export async function* stream(root, path, body, signal) {
  const ended = new AbortController();
  const watchdog = (ms) => setTimeout(() => ended.abort(new DOMException("it is silent", "TimeoutError")), ms);
  let [timer, unread, last, lag] = [watchdog(OPENING_MS), "", null, 0];
  try {
    const response = await send(root, path, body, AbortSignal.any([signal, ended.signal]));
    const reader = response.body.pipeThrough(new TextDecoderStream()).getReader();
    for (let piece; !(piece = await reader.read()).done;) {
      clearTimeout(timer);
      timer = watchdog(LONGEST_SILENCE_MS);
      const lines = (unread + piece.value).split("\n");
      unread = lines.pop();
      for (const line of lines.filter((line) => line.startsWith("data:"))) {
        const [event, at] = [JSON.parse(line.slice(5)), performance.now()];
        if (last) lag = Math.max(0, lag + at - last.at - DRIFT * (event.sent_ms - last.sent_ms));
        if (lag > LONGEST_LAG_MS) throw new Error("its events come late");
        last = { at, sent_ms: event.sent_ms };
        yield event;
      }
    }
  } finally {
    clearTimeout(timer);
    ended.abort();
  }
}

async function send(root, path, body, signal, more = {}) {
  const headers = { ...more, Authorization: `Bearer ${await tokenFor(root, signal)}` };
  const post = body && { method: "POST", body: JSON.stringify(body) };
  const askedAt = performance.now();
  const response = await fetchFrom(root, path, { headers, signal, ...post });
  noteTime(root, askedAt, response);
  noteRealm(root, response);
  clocks.set(root, { theirs: Number(response.headers.get("baton-clock-ms")), at: performance.now() });
  if (response.ok) return response;
  const { detail, effect } = await response.json();
  throw new Refusal(response.status, detail, effect);
}

/** The copy that served the page could read the token in any case. No other is shown it whole. */
async function tokenFor(root, signal) {
  const [token, audience] = [sessionStorage.getItem("token"), audiences.get(root)];
  // No header could carry it, and the browser's complaint would pass for a dead copy.
  if (/[^ -~]/.test(token ?? "")) throw new Refusal(401, "a token has only Latin letters and digits; check the keyboard's layout");
  if (!audience && root === location.origin) return token;
  if (audience.realm === undefined) noteRealm(root, await fetchFrom(root, "/icon.svg", { signal }));
  return (audience.bound ??= bind(token ?? "", audience)).catch(() => {
    throw new Refusal(501, "this browser cannot sign with Ed25519; use a newer one");
  });
}

/** Every answer names the copy's newest realm, which changes with its key. */
function noteRealm(root, response) {
  const [audience, realm] = [audiences.get(root), response.headers.get("baton-realm")];
  if (audience && audience.realm !== realm) Object.assign(audience, { realm, bound: undefined });
}
