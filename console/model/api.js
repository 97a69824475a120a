// Calls to one copy. Nothing here repeats a call.

import { bind } from "./binding.js";

/** A copy answers from memory, so one that takes this long is frozen or cut off. */
export const PROMPTLY_MS = 1500;
/** A code cannot be tried twice, so its answer is worth waiting for. */
const SIGN_IN_MS = 20000;
/** A stream speaks every second. */
const LONGEST_SILENCE_MS = 2500;

/** By root: the `line` and `copy` that should answer there, its `realm`, and the token as `bound` to those. */
const audiences = new Map();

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

/** Says which copy answers at `root`. Only the one that served the page can be called without this. */
export function introduce(root, line, copy) {
  audiences.set(root, { line, copy });
}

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
  const headers = { Authorization: `Bearer ${await tokenFor(root, signal)}` };
  const post = body && { method: "POST", body: JSON.stringify(body) };
  const response = await fetch(root + path, { headers, signal, ...post });
  noteRealm(root, response);
  if (!response.ok) throw new Refusal(response.status, (await response.json()).detail);
  return response;
}

/** The copy that served the page could read the token in any case. No other is shown it whole. */
async function tokenFor(root, signal) {
  const [token, audience] = [sessionStorage.getItem("token"), audiences.get(root)];
  if (!audience && root === location.origin) return token;
  if (audience.realm === undefined) noteRealm(root, await fetch(`${root}/icon.svg`, { signal }));
  return (audience.bound ??= bind(token ?? "", audience)).catch(() => {
    throw new Refusal(501, "this browser cannot sign with Ed25519; use a newer one");
  });
}

/** Every answer names the copy's newest realm, which changes with its key. */
function noteRealm(root, response) {
  const [audience, realm] = [audiences.get(root), response.headers.get("baton-realm")];
  if (audience && audience.realm !== realm) Object.assign(audience, { realm, bound: undefined });
}
