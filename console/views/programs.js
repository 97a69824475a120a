// A program's source, with the live value of each variable beside the lines that name it.

import { h } from "../dom.js";
import { Live } from "../model/live.js";
import { write } from "../model/orders.js";
import { onlyFor } from "../model/roles.js";
import { see } from "../model/sight.js";
import { announce, repeat } from "../model/tasks.js";
import { noSuchTag, notice } from "./frame.js";
import { flag, guarded, link, panel, symbol } from "./widgets.js";

/**
 * @typedef {import("../model/line.js").Line} Line
 * @typedef {{ name: string, fault: string, stopped: string | null, line: number | null }} Program
 * @typedef {{ name: string, point: string, type: string, members: Record<number, string> }} Variable
 * @typedef {{ file: string, source: string, variables: Variable[] }} Listing
 * @typedef {{ text: string, variables: Variable[] }} Row
 */

const ASK_EVERY_MS = 500;
/** Comments and strings, in which a word is no variable. */
const PROSE = /\(\*[^]*?\*\)|\/\*[^]*?\*\/|\/\/.*|'(?:\$.|[^'\n])*'/g;
/** Not a parameter's name, as `IN` is in `Delay(IN := Go)`. */
const NAME = /(?<![\w#"]|[(,]\s*(?=\w+\s*(?::=|=>)))[A-Za-z_][\w.]*/g;

/** @param {Line} line @param {AbortSignal} signal */
export function programsPage(line, signal) {
  const live = new Live(line, signal);
  /** @type {Map<string, Listing & { rows: Row[] }>} */
  const listings = new Map();
  /** @type {Program[] | undefined} */
  let programs;
  /** @type {Program | undefined} */
  let chosen;
  repeat(signal, ASK_EVERY_MS, async () => {
    programs = (await line.get("/v1/programs")) ?? programs;
    const name = (chosen ?? programs?.[0])?.name;
    const listing = name && !listings.has(name) && (await line.get(`/v1/programs/${encodeURIComponent(name)}`));
    if (name && listing) listings.set(name, { ...listing, rows: rowsOf(listing) });
    announce();
  });

  /** @param {string | undefined} tag */
  return (tag) => {
    if (!programs?.length) return notice(programs ? "This line has no programs." : "Waiting for a copy that has caught up…");
    const program = (chosen = tag ? programs.find(({ name }) => name === tag) : programs[0]);
    if (!program) return noSuchTag(line, tag);
    const listing = listings.get(program.name);
    live.want(listing?.variables.map(({ point }) => point) ?? []);
    const tabs = programs.map(({ name, stopped }) => {
      const attributes = { href: link(line.name, "programs", name), "aria-current": name === program.name && "true" };
      return h("a", attributes, stopped && symbol("high", undefined), name);
    });
    const rows = listing?.rows.map((row, at) => sourceRow(line, live, row, at + 1, program));
    return [
      h("nav.units", h("h2", "Program"), tabs),
      panel(listing?.file ?? program.name, controls(line, program), h(".scroll.listing", h("table", h("tbody", rows)))),
    ];
  };
}

/**
 * Each line's text, and the variables that it names. A structure or a block stands for its parts.
 * @param {Listing} listing
 */
function rowsOf({ source, variables }) {
  const code = source.replace(PROSE, (prose) => prose.replace(/[^\n]/g, " ")).split("\n");
  /** @param {string} word */
  const named = (word) => variables.filter(({ name }) => `${name}.`.toUpperCase().startsWith(`${word}.`.toUpperCase()));
  return source
    .trimEnd()
    .split("\n")
    .map((text, at) => ({ text, variables: [...new Set((code[at].match(NAME) ?? []).flatMap(named))] }));
}

/** @param {Line} line @param {Live} live @param {Row} row @param {number} number @param {Program} program */
function sourceRow(line, live, { text, variables }, number, program) {
  /** @param {Variable} variable */
  const chip = (variable) => {
    const { value, quality } = live.reading(variable.point);
    const attributes = { class: quality, href: link(line.name, "points", variable.point), "data-point": variable.point };
    return h("a.value", attributes, h("small", variable.name), h("b", spell(value, variable)), flag(quality));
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

/**
 * As the program would write it.
 * @param {number | null} value @param {Variable} variable
 */
function spell(value, { type, members }) {
  if (value == null) return "–";
  if (type === "BOOL") return value ? "TRUE" : "FALSE";
  if (type === "TIME") return `T#${value / 1000}s`;
  return members[value] ?? String(Number.isInteger(value) ? value : Number(value.toPrecision(6)));
}

/** @param {Line} line @param {Program} program */
function controls(line, { name, fault, stopped }) {
  const label = stopped ? "Reset" : "Stop";
  /** @param {import("../model/sight.js").Sight} [sight] */
  const order = (sight) => write(line, `${label} of ${name}`, { [fault]: stopped ? 0 : 1 }, sight);
  const look = () => (stopped ? see(line, fault) : undefined);
  return [h("b.running", stopped ?? "Running"), guarded(line, `${fault} ${label}`, label, order, onlyFor("operator"), look)];
}
