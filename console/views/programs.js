// A program's source, with the live value of each variable beside the lines that name it.

import { h } from "../dom.js";
import { Live } from "../model/live.js";
import { write } from "../model/orders.js";
import { Poll } from "../model/polls.js";
import { onlyFor } from "../model/roles.js";
import { see } from "../model/sight.js";
import { announce, persist } from "../model/tasks.js";
import { noSuchTag, notice, waiting } from "./frame.js";
import { flag, guarded, link, panel, symbol, value } from "./widgets.js";

/**
 * @typedef {import("../model/line.js").Line} Line
 * @typedef {{ name: string, fault: string, stopped: string | null, line: number | null, quality?: string }} Program
 * @typedef {{ name: string, point: string, type: string, members: Record<number, string> }} Variable
 * @typedef {{ file: string, source: string, variables: Variable[] }} Listing
 * @typedef {{ text: string, variables: Variable[] }} Row
 */

/** Comments and strings, in which a word is no variable. */
const PROSE = /\(\*[^]*?\*\)|\/\*[^]*?\*\/|\/\/.*|'(?:\$.|[^'\n])*'/g;
const PROGRAM = /\bPROGRAM\s+(\w+)(?:(?!\bPROGRAM\b)[^])*?(?:\bEND_PROGRAM\b|$)/gi;
/** Not a parameter's name, as `IN` is in `Delay(IN := Go)`. */
const NAME = /(?<![\w#"]|[(,]\s*(?=\w+\s*(?::=|=>)))[A-Za-z_][\w.]*/g;

/** @param {Line} line @param {AbortSignal} signal @param {{ tag?: string }} first */
export function programsPage(line, signal, first) {
  const live = new Live(line, signal);
  /** @type {Map<string, Listing & { rows: Row[] } | undefined>} */
  const listings = new Map();
  /** @type {Poll<Program[]>} */
  const poll = new Poll(signal, () => line.get("/v1/programs"));
  const fetchListing = async (/** @type {string} */ name) => {
    listings.set(name, undefined);
    const listing = await persist(signal, () => line.get(`/v1/programs/${encodeURIComponent(name)}`));
    listings.set(name, listing && { ...listing, rows: rowsOf(listing, name) });
    announce();
  };

  /** @param {string | undefined} tag */
  return (tag) => {
    const programs = poll.answer;
    if (!programs?.length) return programs ? notice("This line has no programs.") : waiting();
    tag ||= first.tag ??= programs[0].name;
    const program = programs.find(({ name }) => name === tag);
    if (!program) return noSuchTag(line, tag);
    if (!listings.has(program.name)) fetchListing(program.name);
    const listing = listings.get(program.name);
    live.want(listing?.variables.map(({ point }) => point) ?? []);
    const tabs = programs.map(({ name, stopped }) => {
      const attributes = { href: link(line.name, "programs", name), "aria-current": name === program.name && "true" };
      return h("a", attributes, stopped && symbol("high", undefined), name);
    });
    const rows = listing?.rows.map((row, at) => sourceRow(line, live, row, at + 1, program));
    const tools = controls(line, program, poll.quality(program.quality));
    return [
      h("nav.units", h("h2", "Program"), tabs),
      panel(listing?.file ?? program.name, tools, h(".scroll.listing", h("table", h("tbody", rows)))),
    ];
  };
}

/**
 * Each line's text, and the variables that it names. A structure or a block stands for its parts.
 * @param {Listing} listing @param {string} tag
 */
function rowsOf({ source, variables }, tag) {
  const code = ownCode(source.replace(PROSE, blanked), tag).split("\n");
  /** @param {string} word */
  const named = (word) => variables.filter(({ name }) => `${name}.`.toUpperCase().startsWith(`${word}.`.toUpperCase()));
  return source
    .trimEnd()
    .split("\n")
    .map((text, at) => ({ text, variables: [...new Set((code[at].match(NAME) ?? []).flatMap(named))] }));
}

/** @param {string} text */
const blanked = (text) => text.replace(/[^\n]/g, " ");

/**
 * Blanks all but the program of this tag. A name in another program, or in a function block, is another variable.
 * @param {string} code @param {string} tag
 */
function ownCode(code, tag) {
  const programs = [...code.matchAll(PROGRAM)];
  const own = programs.length === 1 ? programs[0] : programs.find(([, name]) => tag.toUpperCase().endsWith(`-${name.toUpperCase()}`));
  return own ? blanked(code.slice(0, own.index)) + own[0] + blanked(code.slice(own.index + own[0].length)) : blanked(code);
}

/** @param {Line} line @param {Live} live @param {Row} row @param {number} number @param {Program} program */
function sourceRow(line, live, { text, variables }, number, program) {
  /** @param {Variable} variable */
  const chip = (variable) => {
    const { name, point, type, members } = variable;
    const field = { point, states: type === "BOOL" ? ["FALSE", "TRUE"] : members };
    /** @type {(text: string, ms: number | null) => string} */
    const spell = (text, ms) => (type === "TIME" && ms !== null ? `T#${ms / 1000}s` : text);
    return h("a", { href: link(line.name, "points", point) }, value(live, field, { before: () => h("small", name), spell }));
  };
  const isAtFault = number === program.line;
  return h(
    "tr",
    { class: isAtFault && "at-fault" },
    h("td.number.muted", isAtFault && symbol("high", undefined), number),
    h("td", h("code", text)),
    h("td", variables.map(chip)),
  );
}

/** @param {Line} line @param {Program} program @param {string} quality */
function controls(line, { name, fault, stopped }, quality) {
  const label = stopped ? "Reset" : "Stop";
  /** @param {import("../model/sight.js").Sight} [sight] */
  const order = (sight) => write(line, `${label} of ${name}`, { [fault]: stopped ? 0 : 1 }, sight);
  const look = () => (stopped ? see(line, fault) : undefined);
  const state = h("b.running", stopped ?? (quality === "stale" ? "Not known to be running" : "Running"));
  return [state, flag(quality), guarded(line, `${fault} ${label}`, label, order, onlyFor("operator"), look)];
}
