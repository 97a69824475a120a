// The banner that every page of a line shows when output has stopped: why, and what to do.

import { h } from "../dom.js";
import { sentence, span, timeOfDay } from "../format.js";
import { isStopped } from "../model/alarms.js";
import { signOut } from "../model/api.js";
import { symbol } from "./widgets.js";

export function outage(line) {
  const { overview } = line;
  if (!overview) return line.hasBeenAsked && (line.isTokenRefused ? unwelcome(line) : unreachable(line));
  const alarm = overview.system_alarms.find(({ name }) => ["SYS-STOPPED", "SYS-SURVIVOR"].includes(name));
  if (!alarm) return null;
  return h(
    "section.banner.high",
    { role: "alert" },
    h("h1", symbol("high"), alarm.text),
    isStopped(overview) ? explanation(line) : h("p", `${sentence(alarm.remedy)}.`),
  );
}

function explanation(line) {
  const last = line.holders[0];
  const waits = line.members.map((copy) => [copy, line.saidBy(copy)?.status.waiting]);
  const why = waits.flatMap(([copy, waiting]) =>
    waiting ? waiting.map(({ reason }) => `Copy ${copy}: ${reason}.`) : `Copy ${copy} does not answer.`,
  );
  const remedies = new Set(waits.flatMap(([, waiting]) => waiting ?? []).map(({ remedy }) => remedy));
  const since =
    last?.ended &&
    `The last command was from copy ${last.holder} at ${timeOfDay(last.ended)}, ${span(line.now - last.ended)} ago. `;
  return [
    h("p", since, "Gateways hold their outputs briefly, and then move them to the safe state."),
    h(
      ".columns",
      h(
        "div",
        h("h2", "Why"),
        why.map((text) => h("p", text)),
      ),
      h("div", h("h2", "What to do"), [...remedies].map(remedy)),
    ),
  ];
}

/** A copy puts commands between backquotes. */
function remedy(text) {
  const [before, command, after] = sentence(text).split("`");
  if (!command) return h("p", `${before}.`);
  const copy = () => navigator.clipboard.writeText(command);
  return h(
    "div",
    h("p", before),
    h(".command", h("code", command), h("button", { onclick: copy }, "Copy")),
    h(
      "p.muted",
      after && `${sentence(after.replace(/^, /, ""))}. `,
      "Run it where the arbiter's key is. Add the plant's directory unless that is ./plant.",
    ),
  );
}

export function unwelcome(line) {
  return h(
    "section.banner.doubt",
    { role: "alert" },
    h("h1", `${line.name} does not accept your token`),
    h("p", `${sentence(line.refusal)}.`, !line.isForeign && " All that is shown here is old."),
    h("p", h("button", { onclick: signOut }, "Sign in again")),
  );
}

function unreachable(line) {
  return h(
    "section.banner.doubt",
    { role: "alert" },
    h("h1", `No copy of ${line.name} answers this console`),
    h(
      "p",
      line.refusal
        ? `It was turned away: ${line.refusal}.`
        : "The line may well be running. All that is shown here is old, and the console keeps trying.",
    ),
  );
}
