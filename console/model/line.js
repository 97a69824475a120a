// One line, known through whichever of its copies answer.

import { PROMPTLY_MS, call } from "./api.js";
import { announce, news, repeat } from "./tasks.js";

const FOLLOW_EVERY_MS = 500;
const BATCHES_EVERY_MS = 2000;
/** More than a unit keeps, unless they are very short. */
const MOST_BATCHES = 50;

export class Line {
  /** What each copy said when it was last asked, if it answered. */
  #answers = new Map();
  #source;
  #catalog;
  #batchUnits = [];
  #areBatchesWanted = false;
  #trustedForMs = 0;
  /** Why a copy last turned the console away, such as a revoked token. */
  refusal = null;
  hasBeenAsked = false;
  /** The holders that the gateways remember, newest first, with times on this browser's clock. */
  holders = [];
  /** The newest revision that any copy has said it runs, and how often that has changed since the first. */
  revision = null;
  changes = 0;
  /** The names under which its actuators are read, once the catalog has been fetched. */
  actuators = new Set();

  constructor(name, roots) {
    this.name = name;
    this.roots = roots;
    this.copies = Object.keys(roots);
    // Lines that share hosts then spread the console's calls over them.
    this.#source = this.copies[Math.floor(Math.random() * this.copies.length)];
  }

  /** A copy's own overview. An old answer counts as none. */
  saidBy(copy) {
    const answer = this.#answers.get(copy);
    return answer && performance.now() - answer.at < this.#trustedForMs ? answer.overview : null;
  }

  /** When that was, on this browser's clock. */
  answeredAt(copy) {
    return Date.now() - (performance.now() - this.#answers.get(copy)?.at);
  }

  /** The overview of the copy that is best placed to know, or null if none answers. */
  get overview() {
    const merit = (seen) => [standing(seen), seen.status.epoch, seen.status.holder === seen.status.copy];
    const answers = this.copies.map((copy) => this.saidBy(copy)).filter(Boolean);
    return answers.reduce((best, next) => (isAbove(merit(next), merit(best)) ? next : best), answers[0]) ?? null;
  }

  /** The forces and bypasses that stand. */
  get forces() {
    return this.overview?.forces ?? [];
  }

  /** The copy for values and writes: the same one, for as long as no other is better. */
  get source() {
    const merit = (copy) => standing(this.saidBy(copy));
    this.#source = this.copies.reduce((best, next) => (merit(next) > merit(best) ? next : best), this.#source);
    return merit(this.#source) > 0 ? this.#source : null;
  }

  /** One call for a line in good order. Bad news is believed only once every copy has been asked. */
  async glance(trustedForMs) {
    this.#trustedForMs = trustedForMs;
    const first = this.source ?? this.#source;
    const seen = await this.#ask(first);
    const others = this.copies.filter((copy) => copy !== first);
    if (seen?.status.holder && standing(seen) === 2) others.forEach((copy) => this.#answers.delete(copy));
    else await Promise.all(others.map((copy) => this.#ask(copy)));
    this.hasBeenAsked = true;
  }

  /** Keeps asking every copy, each at its own pace, so that a frozen one holds up no other. */
  follow(signal) {
    this.#trustedForMs = FOLLOW_EVERY_MS + 2 * PROMPTLY_MS;
    for (const copy of this.copies) {
      repeat(signal, FOLLOW_EVERY_MS, async () => {
        await this.#ask(copy);
        this.hasBeenAsked = true;
        announce();
      });
    }
    repeat(signal, FOLLOW_EVERY_MS, () => this.#askForHolders());
    repeat(signal, BATCHES_EVERY_MS, async () => {
      if (!this.#areBatchesWanted) return;
      this.#areBatchesWanted = false;
      this.#batchUnits = (await this.get(`/v1/batches?last=${MOST_BATCHES}`)) ?? this.#batchUnits;
    });
  }

  /** The units that make batches, each with all that it still has a record of. They are fetched only while a page uses them. */
  get batchUnits() {
    this.#areBatchesWanted = true;
    return this.#batchUnits;
  }

  /** Gives `undefined` if there is no answer. */
  async get(path, { copy = this.source, body, patience } = {}) {
    return copy ? call(this.roots[copy], path, { body, patience }).catch(() => undefined) : undefined;
  }

  /** It runs to megabytes, so it is fetched once. */
  async catalog() {
    this.#catalog ??= await this.get("/v1/catalog", { patience: 30_000 });
    if (this.#catalog) this.actuators = new Set(actuatorsOf(this.#catalog).map(({ name }) => name));
    return this.#catalog;
  }

  forgetCatalog() {
    this.#catalog = undefined;
  }

  async #ask(copy) {
    try {
      const overview = await call(this.roots[copy], "/v1/overview");
      this.#answers.set(copy, { overview, at: performance.now() });
      this.refusal = null;
      if (overview.status.revision > this.revision) await this.#takeUp(overview.status.revision, copy);
      return overview;
    } catch (error) {
      this.#answers.delete(copy);
      if (error.status) this.refusal = error.message;
    }
  }

  /** Learns which copies there are from one that runs a new revision. */
  async #takeUp(revision, copy) {
    if (this.revision === null) return void (this.revision = revision);
    const roots = (await this.get("/v1/plant", { copy }))?.lines[this.name];
    if (!roots || revision <= this.revision) return;
    Object.assign(this, { revision, roots, copies: Object.keys(roots), changes: this.changes + 1 });
    if (!roots[this.#source]) this.#source = this.copies[0];
    this.forgetCatalog();
    news.dispatchEvent(new Event("revision"));
  }

  async #askForHolders() {
    const tenures = await this.get("/v1/holders", { copy: this.overview?.status.copy });
    if (!tenures?.length) return;
    const known = new Map(this.holders.map((tenure) => [tenure.epoch, tenure]));
    const now = Date.now();
    this.holders = tenures.map((tenure) => ({
      ...tenure,
      began: known.get(tenure.epoch)?.began ?? now - tenure.began_ms_ago,
      ended: tenure.ended_ms_ago === null ? null : now - tenure.ended_ms_ago,
    }));
  }
}

/** The longest gap that a takeover left at any gateway, if one saw it. */
export function longestGap(tenure) {
  const gaps = Object.values(tenure?.gaps_ms ?? {});
  return gaps.length ? Math.max(...gaps) : null;
}

/** 0 if a copy gives no values, 1 if it is cut off, and 2 if they are the line's own. */
function standing(seen) {
  if (!seen || seen.status.state === "catching_up") return 0;
  return seen.spare >= 0 || seen.status.state === "survivor" ? 2 : 1;
}

function isAbove(ours, theirs) {
  const at = ours.findIndex((value, place) => value !== theirs[place]);
  return at >= 0 && ours[at] > theirs[at];
}

/** How many gateways take commands when all is well. Of a pair only one does. */
export function sectionCount({ gateways, pairs = [] }) {
  return gateways.length - pairs.length;
}

/** The actuators of a catalog, which are read as points are. One that has a point's name takes a suffix. */
export function actuatorsOf({ points, actuators }) {
  const taken = new Set(points.map(({ name }) => name));
  const tag = (name) => (taken.has(name) ? `${name}.POSITION` : name);
  return actuators.map((it) => ({ ...it, name: tag(it.name), kind: "actuator", unit: "%", min: 0, max: 100 }));
}
