// A program's source, with the live value of each variable beside the lines that name it.

import { h } from "../dom.js";
import { plain } from "../format.js";
import { Live } from "../model/live.js";
import { write } from "../model/orders.js";
import { announce, repeat } from "../model/tasks.js";
import { notice } from "./frame.js";
import { flag, guarded, link, panel, receipt, symbol } from "./widgets.js";

const ASK_EVERY_MS = 500;
/** Comments and strings, in which a word is no variable. */
const PROSE = /\(\*[^]*?\*\)|\/\*[^]*?\*\/|\/\/.*|'(?:\$.|[^'\n])*'/g;
/** Not a parameter's name, as `IN` is in `Delay(IN := Go)`. */
const NAME = /(?<![\w#"]|[(,]\s*(?=\w+\s*(?::=|=>)))[A-Za-z_][\w.]*/g;

export function programsPage(line, signal) {
  const live = new Live(line, signal);
  const listings = new Map();
  let programs, chosen;
  repeat(signal, ASK_EVERY_MS, async () => {
    programs = (await line.get("/v1/programs")) ?? programs;
    const { name } = chosen ?? programs?.[0] ?? {};
    const listing = name && !listings.has(name) && (await line.get(`/v1/programs/${encodeURIComponent(name)}`));
    if (listing) listings.set(name, { ...listing, rows: rowsOf(listing) });
    announce();
  });

  return (tag) => {
    if (!programs?.length)
      return notice(programs ? "This line has no programs." : "Waiting for a copy that has caught up…");
    chosen = programs.find(({ name }) => name === tag) ?? programs[0];
    const listing = listings.get(chosen.name);
    live.want(listing?.variables.map(({ point }) => point) ?? []);
    const tab = ({ name, stopped }) =>
      h(
        "a",
        { href: link(line.name, "programs", name), "aria-current": name === chosen.name && "true" },
        stopped && symbol("high"),
        name,
      );
    const rows = listing?.rows.map((row, at) => sourceRow(line, live, row, at + 1, chosen));
    return [
      h("nav.units", h("h2", "Program"), programs.map(tab)),
      panel(listing?.file ?? chosen.name, controls(line, chosen), h(".scroll.listing", h("table", h("tbody", rows)))),
    ];
  };
}

/** Each line's text, and the variables that it names. A structure or a block stands for its parts. */
function rowsOf({ source, variables }) {
  const code = source.replace(PROSE, (prose) => prose.replace(/[^\n]/g, " ")).split("\n");
  const named = (word) => variables.filter(({ name }) => `${name}.`.toUpperCase().startsWith(`${word}.`.toUpperCase()));
  return source
    .trimEnd()
    .split("\n")
    .map((text, at) => ({ text, variables: [...new Set((code[at].match(NAME) ?? []).flatMap(named))] }));
}

function sourceRow(line, live, { text, variables }, number, program) {
  const chip = (variable) => {
    const { value, quality } = live.reading(variable.point);
    const attributes = { class: quality, href: link(line.name, "points", variable.point), "data-point": variable.point };
    return h("a.value", attributes, h("small", variable.name), h("b", spell(value, variable)), flag(quality));
  };
  const isAtFault = number === program.line;
  return h(
    "tr",
    { class: isAtFault && "at-fault" },
    h("td.number.muted", isAtFault && symbol("high"), number),
    h("td", h("code", text)),
    h("td", variables.map(chip)),
  );
}

/** As the program would write it. */
function spell(value, { type, members }) {
  if (value == null) return "–";
  if (type === "BOOL") return value ? "TRUE" : "FALSE";
  if (type === "TIME") return `T#${value / 1000}s`;
  return members[value] ?? plain(value);
}

function controls(line, { name, fault, stopped }) {
  const order = () => write(line, name, { [fault]: stopped ? 0 : 1 });
  return [
    h("b.running", stopped ?? "Running"),
    guarded(`${fault} ${Boolean(stopped)}`, stopped ? "Reset" : "Stop", order),
    receipt(line, name),
  ];
}
