# Joining revisions to the log

[Revisions](tags-are-the-stable-ids.md), [the carrying of state and the plan](carrying-state.md) are built and tested. No node uses them yet. These are the steps that remain for `baton apply`. None has been tried or model-checked.

## The command

1. Get the running `Revision` from a copy. Before the first apply that is `Revision::first` of the line's file.
2. Read every point, confirmed, into `Present::of`. Add the log's values for tags that the new file brings *back*, which today's API does not show. They steer the trial, but the plan's `values` cover only points that both revisions have: widen `in_both` for them.
3. `Plan::of_revision` gives a refusal, or the next revision and its plan. Also run `check_apart` against the other lines.
4. Sign the revision's postcard bytes, with the line's identity, the author and `plan.settled()`. Nothing is signed yet.

It keeps no progress file. If the running revision has these files already, it is done.

## The entry

5. It names its body by digest, and is refused unless its number is one above the log's. So of two who apply at once, one wins. Refuse it too while any gateway is two revisions behind: a move in two revisions is safe only if the first was obeyed, and a carry from 1 to 3 can differ from one by way of 2.
6. In the same step it declares the new tags, and saves the settled values, each on condition of the version that the plan read. Any other saved value that does not fit refuses it: someone wrote it after the plan.
   **They must be no orders,** or a settled `.MAN` moves its valve. A settled stop needs its mark.
7. An unwritten register keeps the initial version, and reads as the running revision's first value. That value changes under one version, so the audit must learn of revisions.
8. A write is checked again if the revision has changed since its copy checked it. A rollback is the next revision, with earlier files.

## The change-over

9. Off the drive thread, each node makes `Revision::line()` of both revisions, a `Renumbering` each way, its `Section`s and a `Carry` for each. **Only then may it call `keep_only_the_inputs_of`,** or holder and gateway carry differently. Give the line its identity, as `files::load::line` does.
10. Scans and commands name their revision. A gateway changes over just after a command that says the next is ready, and both ends call `Carry::apply`. The first scan has the state's digest. A holder that lacks a scan's revision keeps silent, and sends one to a gateway that lacks it.
11. The first step gets, as undated settings: the settled values, every saved value that the section did not use before, and **the new first value of each unwritten point.** `Carry` keeps the old one on purpose, so that tuning changes without a bump. A new `Settings` that is given the log's values offers just these: `Trial::revised` is the model.
12. While sections differ, the holder reads a remote point through the `Renumbering`. So it does `faulted`, the alarms' numbers in `Latches` and the journal, and `Action::actuator`. A log's latches need their revision.
13. The gateway gives each of the plan's `leaving` its safe value (`devices/src/modbus/retired.rs` does so at a start), ends the doses of actuators that go, reads new outputs back as an upset, and logs a new `start`. A simulated process must keep its values.
14. Each display stream starts a new era, from its old table renumbered, so that no read goes backward.
15. Sessions must rest on the identity and the timing, and no longer on `Line::fingerprint`. `Owner` and `files/src/load/edits.rs` must take their members from the revision.

## Nodes

`Revision::line()` lists nodes by seat, so adding one renumbers nobody. **Refuse a revision that removes a node** until `Roster` is two sets of seats, and `Line` finds a node by its seat. A change of copies also needs the log's and the lease's two-step change of members.
