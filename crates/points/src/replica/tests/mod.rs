//! Each part alone, through its interface. We are copy A of three, and the test plays the others.

mod actions;
mod catch_up;
mod dated;
mod denials;
mod largest_snapshot;
mod link;
mod opening;
mod outlines;
mod peers;
mod pending;
mod pulls;
mod queries;
mod reports;
mod streams;
mod survivor;
mod trio;
mod validator;
mod values;
mod whole;
mod withdrawal;

use std::iter;
use std::sync::Arc;
use std::time::Duration;

use baton_model::{BootId, Copies, CopyId, NodeId, Now};

use super::context::Context;
use super::pulls::Pulls;
use super::state::State;
use super::values::Values;
use crate::log::Log;
use crate::message::{Cursor, Heartbeat, Message, Part, Scope, Source};
use crate::record::{Label, Reseeds};
use crate::registers::{Batch, Register};
use crate::{Effect, Standing, Version};

const A: CopyId = CopyId(0);
const B: CopyId = CopyId(1);
const C: CopyId = CopyId(2);

/// The first written point.
const POINT: Register = Register(0);

/// Two gateways' sensors, and what their cycles compute.
const STREAMS: usize = 4;

fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

fn only(copy: CopyId) -> Copies {
    iter::once(copy).collect()
}

fn label() -> Label {
    Label { remembered: vec![0; 3], ..Label::default() }
}

/// A copy that has met every node, and hears that its peers are Serving.
fn context(standing: Standing) -> Context {
    let line = Arc::new(baton_model::example(3));
    let mut cx = Context::new(line, A, BootId(0), Log::new(label(), 100), Now::default());
    cx.standing = standing;
    for node in cx.roster().node_ids().skip(1) {
        cx.link.meet(node, BootId(1));
    }
    for peer in [B, C] {
        hear(&mut cx, peer);
    }
    cx.log.keep_ceiling_above(0);
    sync(&mut cx);
    cx
}

fn serving() -> (Context, State) {
    starting_as(Standing::Serving)
}

fn starting_as(standing: Standing) -> (Context, State) {
    let cx = context(standing);
    let state = State::new(Values::new(&cx.line, STREAMS), 0);
    (cx, state)
}

fn message(life: u64, restarts_seen: u64) -> Message {
    Message {
        from: BootId(life),
        restarts_seen,
        to: Some(BootId(0)),
        parts: vec![],
        is_quiet: false,
    }
}

fn heartbeat() -> Heartbeat {
    Heartbeat {
        standing: Standing::Serving,
        public_standing: Standing::Serving,
        hears_you: true,
        sent_ms: 0,
        echo: None,
        counter: 0,
        cursor: Cursor::default(),
        digest: 0,
        doubt: Some(Duration::ZERO),
        remembered: vec![0; 3],
    }
}

fn hear(cx: &mut Context, peer: CopyId) {
    cx.peers.hear(cx.now.local, peer, &message(1, 0), false, true);
    cx.peers.take_heartbeat(cx.now.local, peer, &heartbeat());
}

fn wait(cx: &mut Context, millis: u64) {
    cx.now = cx.now + ms(millis);
}

/// The disk takes all that has been recorded.
fn sync(cx: &mut Context) {
    if cx.log.wants_save() {
        cx.log.begin(cx.log.wants_image().then(Vec::new));
        cx.log.finish(None);
        cx.link.release_synced(&cx.log);
    }
}

fn sent(cx: &mut Context) -> Vec<(NodeId, Part)> {
    let messages = iter::from_fn(|| cx.link.poll(cx.now.local, 0, Reseeds::default()));
    messages
        .flat_map(|(to, message)| message.parts.into_iter().map(move |part| (to, part)))
        .collect()
}

fn recipients(cx: &mut Context) -> Vec<NodeId> {
    sent(cx).into_iter().map(|(to, _)| to).collect()
}

fn effects(cx: &mut Context) -> Vec<Effect> {
    iter::from_fn(|| cx.effects.poll()).collect()
}

/// A write of [`POINT`]. Our own life has boot id 0.
fn write(counter: u64, writer: CopyId, value: f64) -> Batch {
    let version = Version::written(counter, writer, BootId(writer.0.into()));
    Batch { version, values: vec![(POINT, value)] }
}

fn shown(state: &State) -> f64 {
    state.values.registers().get(POINT).1
}

/// Pulls from a peer, and returns what its snapshot would say of it.
fn ask(
    cx: &mut Context,
    state: &State,
    pulls: &mut Pulls,
    peer: CopyId,
    standing: Standing,
) -> Source {
    pulls.pull(cx, state, peer, Scope::Pending);
    let Some((_, Part::Pull(pull))) = sent(cx).pop() else { panic!("nothing was pulled") };
    Source {
        doubt: None,
        pull: pull.number,
        cursor: Cursor::default(),
        standing,
        label: label(),
        counter: 0,
        synced_reseed: 0,
        is_seed: false,
    }
}

fn merge(cx: &mut Context, state: &State, pulls: &mut Pulls, peer: CopyId, standing: Standing) {
    let source = ask(cx, state, pulls, peer, standing);
    let scope = pulls.accept(cx, state, peer, &source).expect("it answers our pull");
    pulls.note_merged(cx, peer, scope, source);
}
