// What surrounds every page: where we are, what is in alarm, and whether any of it can be believed.

import { h } from "../dom.js";
import { count, timeOfDay, words } from "../format.js";
import { tally } from "../model/alarms.js";
import { signIn, signOut, timeAt } from "../model/api.js";
import { hornState, pressHorn } from "../model/horn.js";
import { outage, unwelcome } from "./outage.js";
import { receipts } from "./receipts.js";
import { alarmCounts, link } from "./widgets.js";

/** `tags` has the tag at which each of the line's pages was left. */
export function frame({ plant, line, page, tags }, body) {
  const tab = ([name, tag]) =>
    h("a", { href: link(line.name, name, ...(tag ? [tag] : [])), "aria-current": name === page && "page" }, words(name));
  const bar = h(
    "header.bar",
    h("a.brand", { href: "#/" }, h("img", { src: "icon.svg", alt: "" }), "Baton"),
    h("nav.crumbs", h("a", { href: "#/" }, "Plant"), line && h("b", line.name)),
    h("nav.tabs", line ? Object.entries(tags).map(tab) : plantTabs(page)),
    line && forced(line),
    summary(line ? [line] : plant.lines.filter((line) => !line.isForeign)),
    horn(),
    line && h("span.source", source(line)),
    h("span", plant.me.name === plant.me.role ? plant.me.name : `${plant.me.name} (${plant.me.role})`),
    h("a.sign-out", { href: "/", onclick: signOut }, "Sign out"),
    h("time", timeOfDay(line?.now ?? timeAt(location.origin))),
  );
  const refuser = plant.lines.every((line) => line.isTokenRefused) && (plant.lines.find((line) => !line.isForeign) ?? plant.lines[0]);
  const banner = line ? outage(line) : refuser && unwelcome(refuser);
  return h(".frame", bar, h("main", { key: `${line?.name} ${page}` }, banner, body), receipts());
}

const plantTabs = (page) => [
  h("a", { href: "#/", "aria-current": page !== "alarms" && "page" }, "Lines"),
  h("a", { href: link("", "alarms"), "aria-current": page === "alarms" && "page" }, "Alarms"),
];

function forced(line) {
  const forces = line.forces.length;
  return forces > 0 && h("a.flag", { href: link(line.name, "forces") }, `${forces} forced`);
}

function horn() {
  const state = hornState();
  const label = { off: "Horn off", on: "Horn on", sounding: "Silence", blocked: "Allow horn" }[state];
  return h("button.horn", { class: state, onclick: pressHorn }, label);
}

function summary(lines) {
  const total = tally(lines);
  const counts = alarmCounts(total);
  const isKnown = lines.length > 0 && lines.every((line) => line.overview?.alarm_quality === "good");
  const quiet = !isKnown ? "Alarms not known" : !total.shelved && "No alarms";
  const shelved = total.shelved > 0 && h("span", `${count(total.shelved)} shelved`);
  const unacknowledged = total.unacknowledged > 0 && h("b", `${count(total.unacknowledged)} unacknowledged`);
  const href = link(lines.length === 1 ? lines[0].name : "", "alarms");
  return h("a.summary", { href }, counts.length ? counts : quiet, unacknowledged, shelved);
}

function source(line) {
  if (line.isLive) return `Live from copy ${line.source}`;
  return line.hasBeenAsked ? h("span.flag", "no live values") : "Connecting…";
}

export const notice = (text) => h("p.notice", text);

/** What a page shows until it has what it needs. */
export const waiting = (text = "Waiting for a copy that has caught up…") => h("p.notice", { "aria-busy": "true" }, text);

export const isWaiting = (content) => Boolean(content.attributes?.["aria-busy"]);

export const noSuchTag = (line, tag) => notice(`There is no such tag on this page of ${line.name}: ${tag}`);

export function signInForm(refusal) {
  const onsubmit = (event) => {
    event.preventDefault();
    signIn(event.target.elements[0].value);
    location.reload();
  };
  return h(
    "form.panel.sign-in",
    { onsubmit },
    h("h1", "Baton"),
    h(
      "p",
      refusal && h("b", `You are not signed in: ${refusal}. `),
      "Open a link from ",
      h("code", "baton console"),
      ", or enter a token from ",
      h("code", "baton token add"),
      ".",
    ),
    h("input", { type: "password", required: true, placeholder: "Token", "aria-label": "Token" }),
    h("button", "Sign in"),
  );
}
