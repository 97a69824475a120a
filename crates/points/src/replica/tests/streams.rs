use baton_model::{Epoch, GatewayId, PointId, PointKind};

use super::*;
use crate::replica::streams::Streams;
use crate::stream::Mark;

const G1: GatewayId = GatewayId(0);

#[test]
fn what_we_compute_is_shown_only_once_its_era_is_saved() {
    let (mut cx, State { mut values, mut pending, .. }) = serving();
    let mut streams = Streams::new(&cx.line, cx.now.local);
    let (computed, epoch) = (cx.line.catalog.range_of(PointKind::Computed), Epoch(8));
    let (point, stream) = (PointId(computed.start), STREAMS / 2);
    streams.take_computed(&cx, epoch, G1, 0, &[(point, 7.0)]);
    let era = values.batch_of_era(stream, epoch.0);
    pending.hold(&mut cx, &mut values, era.clone());
    streams.hear_origin(&cx, &values, stream, streams.computed_up_to(stream).unwrap());
    streams.publish(&mut cx, &values, stream);
    assert!(streams.get(cx.now.local, point).is_none());
    pending.show_pending(&mut cx, &mut values, era.version);
    assert_eq!(values.take_saved_eras(), [stream]);
    streams.publish(&mut cx, &values, stream);
    assert_eq!(streams.get(cx.now.local, point).map(|(_, sample)| sample.value), Some(7.0));
}

#[test]
fn a_gateway_is_paid_for_the_latest_era_and_corrected_if_it_speaks_in_an_older_one() {
    let (mut cx, State { mut values, mut pending, .. }) = serving();
    let (mut streams, era) = (Streams::new(&cx.line, cx.now.local), values.batch_of_era(0, 5));
    pending.learn(&mut cx, &mut values, era);
    for (era, behind, paid) in [(4, Some(G1), vec![]), (5, None, vec![G1.into()])] {
        assert_eq!(streams.hear_origin(&cx, &values, 0, Mark { era, tick: 1 }), behind);
        streams.send_receipt(&mut cx, &values, 0, 1.0, true);
        assert_eq!(recipients(&mut cx), paid);
    }
}
