// Loops and motors: a tile to watch each by, and a faceplate to operate it.

import { h } from "../dom.js";
import { number, percent } from "../format.js";
import { write } from "../model/orders.js";
import { MOTOR_STATES as STATES } from "../model/outcomes.js";
import { onlyFor } from "../model/roles.js";
import { shown } from "../model/shown.js";
import { isStop, see } from "../model/sight.js";
import { sparkline, trend } from "./trend.js";
import { choice, disarm, entry, flag, guarded, meter, panel, symbol, value } from "./widgets.js";

const MODES = ["MAN", "AUTO", "CAS", "INIT", "TRACK"];
const [MANUAL, AUTOMATIC] = [0, 1];
const COMMANDS = ["Stop", "Run", "Auto"];
const TUNING = { GAIN: "Gain", TI: "Integral", TD: "Derivative", RAMP: "Ramp", FF: "Feedforward", RATIO: "Ratio" };

const pens = (loop) => [
  { label: "SP", field: loop.working_setpoint, style: "sp" },
  { label: "PV", field: loop.pv, style: "pv" },
];

export const LOOP = {
  points: ({ name, pv, setpoint, working_setpoint, output, mode, tuning }) =>
    [pv, setpoint, working_setpoint, output, mode, ...tuning].map(({ point }) => point).concat(`${name}.ACTUAL`),
  tile: (live, loop, marks) => [
    h("header", h("b", loop.name), marks, mode(live, loop)),
    h(".reading", value(live, loop.pv), sparkline(live, pens(loop))),
    h(
      "footer",
      h("span", "SP ", value(live, loop.working_setpoint, { showsUnit: false })),
      h("span", "OUT ", value(live, loop.output)),
    ),
  ],
  detail: (line, live, loop, alarms) => [
    loopPlate(line, live, loop, alarms),
    trend(line, live, "Trend", [pens(loop), [{ label: "OUT", field: loop.output, style: "out" }]]),
  ],
};

export const MOTOR = {
  points: (motor) => [`${motor.name}.STATE`, motor.command.point, motor.trip.point],
  tile: (live, motor, marks) => [
    h("header", h("b", motor.name), marks, command(live, motor)),
    h(".reading", motorState(live, motor)),
  ],
  detail: (line, live, motor, alarms) => [
    motorPlate(line, live, motor, alarms),
    trend(line, live, "Trend", [[{ label: "State", field: stateOf(motor), style: "out" }]]),
  ],
};

const stateOf = (motor) => ({ point: `${motor.name}.STATE`, unit: "", min: 0, max: STATES.length - 1, states: STATES });

const written = (field) => ({ ...field, kind: "written" });

function whole(live, point) {
  const { value } = live.reading(point);
  return value === null ? null : Math.round(value);
}

/** The actual mode. Manual stands out, and so does any mode that is not the one asked for. */
function mode(live, loop) {
  const { value: actual, text, marks } = shown(live.reading(`${loop.name}.ACTUAL`), { states: MODES });
  const target = whole(live, loop.mode.point);
  const isShed = actual !== null && target !== actual;
  return h("span.mode", { class: isShed ? "shed" : actual === MANUAL && "manual" }, text, isShed && ` ≠ ${MODES[target]}`, marks.map(flag));
}

function command(live, motor) {
  const { text, marks } = shown(live.reading(motor.command.point), written({ states: COMMANDS }));
  return h("span.mode", text.toUpperCase(), marks.map(flag));
}

function loopPlate(line, live, loop, alarms) {
  const [target, actual] = [whole(live, loop.mode.point), whole(live, `${loop.name}.ACTUAL`)];
  const setMode = (wanted) => {
    const { point } = loop.mode;
    write(line, `${point} = ${MODES[wanted]}`, { [point]: wanted }, isStop(point, wanted) ? undefined : see(line, point, live));
  };
  const modes = MODES.slice(0, loop.mode.max + 1).map((label, at) => [at, label]);
  const row = (label, field, box) => h(".row", h("label", label), value(live, field), box);
  const tuning = (field) => {
    const term = field.point.split(".").at(-1);
    return row(TUNING[term] ?? term, written(field), entry(line, live, { ...field, role: term === "RATIO" ? "operator" : "engineer" }));
  };
  return panel(
    loop.name,
    [h("span.muted", `moves ${loop.drives.join(", ")}`), mode(live, loop)],
    h(
      ".faceplate",
      gauge(live, loop),
      h(
        ".rows",
        h(".row.main", h("label", "PV"), value(live, loop.pv)),
        row(target === AUTOMATIC ? "SP" : "Auto SP", written(loop.setpoint), entry(line, live, loop.setpoint)),
        row("Working SP", loop.working_setpoint),
        row("OUT", loop.output, entry(line, live, loop.manual, { disabled: actual !== MANUAL })),
        meter(live.reading(loop.output.point).value / 100, { class: live.reading(loop.output.point).quality }),
        h(".row.modes", h("label", "Mode"), choice(modes, target, setMode, onlyFor("operator"))),
        ownerRow(loop),
        h(".tuning", loop.tuning.map(tuning)),
      ),
    ),
    alarms,
  );
}

/** Who has its actuators, if batches own them. */
function ownerRow(block) {
  const { all, quality } = block.owners();
  const words = all.map(({ now, owners }) => now ?? `nobody now, so it can be run by hand (${owners.join(", ")} can take it)`);
  return all.length > 0 && h(".row.modes", h("label", "Owner"), h("span.owner", [...new Set(words)].join("; "), " ", flag(quality)));
}

/** The measurement across its whole span, with a pointer at the setpoint in force. */
function gauge(live, { pv, working_setpoint }) {
  const [measured, wanted] = [pv, working_setpoint].map(({ point }) => live.reading(point));
  const tick = (share) =>
    h("span", { style: `bottom:${100 * share}%` }, number(pv.min + share * (pv.max - pv.min)));
  return h(
    ".gauge",
    { class: measured.quality },
    [0, 0.25, 0.5, 0.75, 1].map(tick),
    measured.value !== null && h("i", { style: `height:${percent(measured.value, pv)}%` }),
    wanted.value !== null && h("b", { style: `bottom:${percent(wanted.value, pv)}%` }),
  );
}

function motorState(live, motor) {
  const lamp = (state) =>
    STATES[state] === "Tripped" ? symbol("medium") : h("i.lamp", { class: state === null ? "unknown" : STATES[state] === "Running" && "on" });
  return h("span.motor", value(live, stateOf(motor), { showsUnit: false, before: lamp }));
}

function interlock({ condition, text, delay_s, state }, quality) {
  const when = delay_s > 0 ? `${condition} for ${delay_s} s` : condition;
  return h(".interlock", h(state === "clear" ? "span.muted" : "b", state), " ", flag(quality), " ", text ? `${text} (${when})` : when);
}

function motorPlate(line, live, motor, alarms) {
  const allowed = onlyFor("operator");
  const give = (label, { point }, value) => (sight) => {
    disarm();
    write(line, `${label} ${motor.name}`, { [point]: value }, sight);
  };
  const button = (label, at) => {
    const attributes = { ...allowed, "aria-pressed": String(at === whole(live, motor.command.point)) };
    const act = give(label, motor.command, at);
    // Stopping must never wait for a second click.
    return at === 0
      ? h("button", { ...attributes, onclick: () => act() }, label)
      : guarded(line, `${motor.name} ${label}`, label, act, attributes, () => see(line, motor.command.point, live));
  };
  const onclick = () => give("Reset", motor.trip, 0)(see(line, motor.trip.point, live));
  const { first_out, blocked_by, blocked_by_is_stale, bypassed = [], interlocks = [], quality } = motor.causes();
  const doubt = flag(blocked_by_is_stale ? "stale" : quality);
  const reset = first_out && h("button", { ...allowed, onclick }, "Reset");
  return panel(
    motor.name,
    null,
    h(
      ".rows",
      h(".row.main", h("label", "State"), motorState(live, motor)),
      h(".row.modes", h("label", "Command"), h(".choice", COMMANDS.slice(0, motor.command.max + 1).map(button))),
      h(".row", h("label", "First out"), h("span", first_out ?? "–", " ", flag(quality)), reset),
      h(".row.modes", h("label", "Blocked by"), h("span", blocked_by.join(", ") || "–", " ", doubt)),
      bypassed.length > 0 && h(".row.modes", h("label", "Bypassed"), h("span", bypassed.join(", "))),
      ownerRow(motor),
      interlocks.length > 0 && h(".row.modes", h("label", "Interlocks"), h("div", interlocks.map((it) => interlock(it, quality)))),
      h("p.muted", "After a trip it needs a reset, and then a new command."),
    ),
    alarms,
  );
}
