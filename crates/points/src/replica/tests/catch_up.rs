use baton_model::GatewayId;

use super::*;
use crate::record::{Record, STEP};
use crate::replica::catch_up::CatchUp;
use crate::replica::reports::Reports;
use crate::{Basis, Loss, Waiting};

/// A starting copy that has fetched the bulk, so that its next snapshots count.
struct Starting {
    cx: Context,
    state: State,
    pulls: Pulls,
    reports: Reports,
    catch_up: CatchUp,
}

impl Starting {
    fn new() -> Self {
        let (cx, state) = starting_as(Standing::CatchingUp);
        let (pulls, reports) =
            (Pulls::new(Default::default(), cx.now.local), Reports::new(cx.roster()));
        let mut copy = Self { cx, state, pulls, reports, catch_up: CatchUp::default() };
        copy.reports.note_answer(GatewayId(0), true);
        assert_eq!(copy.merge(B, Standing::Serving), None);
        copy
    }

    fn merge(&mut self, peer: CopyId, standing: Standing) -> Option<Basis> {
        merge(&mut self.cx, &self.state, &mut self.pulls, peer, standing);
        self.catch_up.poll_basis(&self.cx, &self.pulls, &self.reports)
    }

    /// What it waits for, once it has gone as far as it can.
    fn advance(&mut self) -> Option<Waiting> {
        self.catch_up.poll_caught_up(&mut self.cx, &self.state.pending, &self.pulls);
        self.catch_up.waiting(&self.cx, &self.pulls, &self.reports)
    }
}

#[test]
fn a_copy_serves_after_its_witnesses_a_write_back_and_its_own_sync() {
    let (mut copy, found) = (Starting::new(), write(1, B, 7.0));
    copy.state.apply(&mut copy.cx, Record::Pending(found.clone()));
    assert_eq!(copy.merge(B, Standing::Serving), None);
    assert_eq!(copy.advance(), Some(Waiting::Copies(vec![C])));
    assert_eq!(copy.merge(C, Standing::Serving), Some(Basis::Witnesses));
    copy.catch_up.begin_write_back(&mut copy.cx, &mut copy.state.pending, Basis::Witnesses);
    assert_eq!(copy.advance(), Some(Waiting::WriteBack));
    copy.state.apply(&mut copy.cx, Record::Saved(found.version));
    assert_eq!((copy.advance(), copy.cx.standing), (Some(Waiting::Disk), Standing::CatchingUp));
    sync(&mut copy.cx);
    assert_eq!((copy.advance(), copy.cx.standing), (None, Standing::Serving));
}

#[test]
fn snapshots_from_two_rounds_do_not_add_up() {
    let mut copy = Starting::new();
    copy.merge(B, Standing::CatchingUp);
    copy.catch_up.restart_merging(&copy.pulls);
    assert_eq!(copy.merge(C, Standing::CatchingUp), None);
    assert_eq!(copy.merge(B, Standing::CatchingUp), Some(Basis::ColdStart));
}

#[test]
fn a_provisional_copy_falls_back_when_it_hears_that_its_disk_is_old() {
    let Starting { mut cx, pulls, mut catch_up, .. } = Starting::new();
    cx.standing = Standing::Provisional;
    assert!(!catch_up.remember(&mut cx, &pulls, &[0, STEP, STEP]));
    assert!(catch_up.remember(&mut cx, &pulls, &[STEP, 0, 0]));
    assert_eq!((cx.standing, cx.log.label.loss()), (Standing::CatchingUp, Some(Loss::Old)));
}
