// Binds a token to one copy, so that its host learns nothing of use elsewhere.
// `crates/api/src/binding.rs` says how, and the two must agree.

const BINDABLE_LENGTH = 64;
/** What makes a PKCS #8 key of an Ed25519 seed. */
const KEY_PREFIX = [0x30, 0x2e, 2, 1, 0, 0x30, 5, 6, 3, 0x2b, 0x65, 0x70, 4, 0x22, 4, 0x20];

const bytes = (text) => new TextEncoder().encode(text);
const sha256 = async (text) => new Uint8Array(await crypto.subtle.digest("SHA-256", bytes(text)));
const hex = (data) => Array.from(new Uint8Array(data), (byte) => byte.toString(16).padStart(2, "0")).join("");

/** A token of an earlier release can only be shown whole. */
export async function bind(token, { line, copy, realm }) {
  if (token.length !== BINDABLE_LENGTH) return token;
  const seed = await sha256(`baton token key 1\n${token}`);
  const key = await crypto.subtle.importKey("pkcs8", Uint8Array.of(...KEY_PREFIX, ...seed), "Ed25519", false, ["sign"]);
  const signature = await crypto.subtle.sign("Ed25519", key, bytes(`baton audience 1\n${line}\n${copy}\n${realm}`));
  return `${hex(await sha256(token))}.${realm}.${hex(signature)}`;
}
