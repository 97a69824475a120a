//! An alarm that leaves its timer running never ends a sleep early, and never misses one.

use std::time::Duration;

use baton_os::clock::host_time;
use baton_os::threads::Alarm;

#[tokio::test]
async fn a_time_out_lasts_its_span_whatever_was_left_on_the_timer() {
    let mut alarm = Alarm::new().unwrap();
    for left_running in [0, 1, 3, 60_000].map(Duration::from_millis) {
        for span in [1, 2, 8].map(Duration::from_millis) {
            tokio::select! {
                biased;
                () = alarm.time_out(left_running) => {}
                () = async {} => {}
            }
            let began = host_time();
            alarm.time_out(span).await;
            assert!(host_time() - began >= span, "{span:?} after {left_running:?}");
        }
    }
}
