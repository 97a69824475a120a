// One line, known through whichever of its copies answer.

import { byName } from "../format.js";
import { PROMPTLY_MS, call, timeAt } from "./api.js";
import { announce, repeat } from "./tasks.js";

const FOLLOW_EVERY_MS = 500;
/** A copy that is being followed has answered within this long, unless it is frozen or cut off. */
const LIVE_MS = 1000;
/** How well a copy is placed to speak for its line, from worst to best. */
const [NO_VALUES, CUT_OFF, IMPAIRED, PARTLY_STALE, SOUND] = [0, 1, 2, 3, 4];

export class Line {
  /** What each copy said when it was last asked, if it answered. */
  #answers = new Map();
  #source;
  #catalog;
  #trustedForMs = 0;
  #glances = 0;
  /** The revision that the pages show. */
  #revision;
  /** Why a copy last turned the console away, such as a revoked token. */
  refusal = null;
  isTokenRefused = false;
  /** The last that any copy gave, however old. */
  lastStatus;
  /** Whether the page shows values of which no copy is speaking. */
  isStalled = false;
  hasBeenAsked = false;
  /** The holders that the gateways remember, newest first, with their times of day. */
  holders = [];
  /** The revision that the line runs, and those that have been applied. */
  revisions;
  /** Counts the changes of revision that this console has seen. */
  edition = 0;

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

  /** The copies that the line has now. `copies` are those whose addresses we have been told, which may be out of date. */
  get members() {
    const status = this.overview?.status;
    return status ? [status.copy, ...status.peers.map(({ name }) => name)].sort(byName) : this.copies;
  }

  /** The time of day, by the line's clock. */
  get now() {
    return timeAt(this.roots[this.source ?? this.#source]);
  }

  /** Whether the token is for other lines alone. */
  get isForeign() {
    return this.isTokenRefused && !this.lastStatus;
  }

  /** The subjects of the forces and bypasses that stand. */
  get forces() {
    return this.overview?.system_alarms.flatMap(({ name }) => /^SYS-FORCE-(.*)/.exec(name)?.[1] ?? []) ?? [];
  }

  /** The overview of the copy that is best placed to know, or null if none answers. */
  get overview() {
    const merit = (seen) => [standing(seen), seen.status.epoch, seen.status.holder === seen.status.copy];
    const answers = this.copies.map((copy) => this.saidBy(copy)).filter(Boolean);
    return answers.reduce((best, next) => (isAbove(merit(next), merit(best)) ? next : best), answers[0]) ?? null;
  }

  /** The copy for values and writes: the same one, for as long as no other is better. */
  get source() {
    const merit = (copy) => standing(this.saidBy(copy));
    this.#source = this.copies.reduce((best, next) => (merit(next) > merit(best) ? next : best), this.#source);
    return merit(this.#source) > NO_VALUES ? this.#source : null;
  }

  /** Whether the values on the page are the present ones. */
  get isLive() {
    const answer = this.#answers.get(this.source);
    return answer && !this.isStalled && standing(answer.overview) > CUT_OFF && performance.now() - answer.at < LIVE_MS;
  }

  /** Another copy is preferred, until this one answers again. */
  doubt(copy) {
    this.#answers.delete(copy);
  }

  /** One call for a line in good order, to each copy in turn. Bad news is believed only once every copy has been asked. */
  async glance(trustedForMs) {
    this.#trustedForMs = trustedForMs;
    const last = this.overview;
    const running = this.copies.filter((copy) => last?.copies[copy] === "serving");
    const first = running[this.#glances++ % running.length] ?? this.source ?? this.#source;
    const seen = await this.#ask(first);
    const others = this.copies.filter((copy) => copy !== first);
    const isInOrder = seen?.status.holder && standing(seen) === SOUND;
    if (isInOrder) others.forEach((copy) => this.#answers.delete(copy));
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
    repeat(signal, FOLLOW_EVERY_MS, () => this.#askForRevisions());
  }

  /** Gives `undefined` if there is no answer. */
  async get(path, { copy = this.source, patience } = {}) {
    return copy ? call(this.roots[copy], path, { patience }).catch(() => undefined) : undefined;
  }

  /** It runs to megabytes, so it is fetched once for each revision. */
  async catalog() {
    const { edition } = this;
    const catalog = this.#catalog ?? (await this.get("/v1/catalog", { patience: 30_000 }));
    return edition === this.edition ? (this.#catalog = catalog) : undefined;
  }

  /** Takes the number of the revision that the copy for values runs. All that was fetched of another is outdated. */
  noteRevision(number) {
    if (number === undefined || number === (this.#revision ??= number)) return;
    this.#revision = number;
    this.forgetCatalog();
    this.edition++;
    announce();
  }

  /** Whether this can be read, but is no point, and so has no history. Only pages that have the catalog show such. */
  isUnrecorded(tag) {
    const { actuators = [], alarm_counts: counts = [] } = this.#catalog ?? {};
    return [...actuators, ...counts].some(({ name }) => name === tag);
  }

  forgetCatalog() {
    this.#catalog = undefined;
  }

  async #ask(copy) {
    try {
      const overview = await call(this.roots[copy], "/v1/overview");
      this.#answers.set(copy, { overview, at: performance.now() });
      [this.refusal, this.isTokenRefused, this.lastStatus] = [null, false, overview.status];
      if (copy === this.source) this.noteRevision(overview.status.revision);
      return overview;
    } catch (error) {
      this.#answers.delete(copy);
      if (error.status) [this.refusal, this.isTokenRefused] = [this.#explain(error), error.status === 401];
    }
  }

  /** A copy keeps no list of what has been revoked, but we know whether it took this token before. */
  #explain({ status, message }) {
    if (status !== 401 || /expired|layout/.test(message)) return message;
    return this.lastStatus ? "your token has been revoked" : "your token is not for this line";
  }

  async #askForRevisions() {
    const running = this.saidBy(this.source)?.status.revision;
    if (running === undefined || running === this.revisions?.running) return;
    const revisions = await this.get("/v1/revisions");
    if (!revisions) return;
    this.revisions = revisions;
    announce();
  }

  async #askForHolders() {
    const tenures = await this.get("/v1/holders", { copy: this.overview?.status.copy });
    if (!tenures?.length) return;
    const known = new Map(this.holders.map((tenure) => [tenure.epoch, tenure]));
    const { now } = this;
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

/** A holder also begins a new epoch when a gateway restarts, or when its majority returns. */
export const isTakeover = (tenure) => longestGap(tenure) !== null && tenure.follows !== tenure.holder;

const isImpaired = ({ status, system_alarms }) => system_alarms.some(({ name }) => name === `SYS-COPY-${status.copy}`);

function standing(seen) {
  if (!seen || seen.status.state === "catching_up") return NO_VALUES;
  if (seen.spare < 0 && seen.status.state !== "survivor") return CUT_OFF;
  if (isImpaired(seen)) return IMPAIRED;
  return seen.alarm_quality === "stale" ? PARTLY_STALE : SOUND;
}

function isAbove(ours, theirs) {
  const at = ours.findIndex((value, place) => value !== theirs[place]);
  return at >= 0 && ours[at] > theirs[at];
}
