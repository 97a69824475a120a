//! The thread that writes a copy's records, and exchanges them with the other copies.

use std::io;
use std::mem::take;
use std::sync::Mutex;
use std::thread;
use std::time::{Duration, Instant};

use baton_api::{Record, RecordKind};
use prometheus_client::metrics::counter::Counter;

use super::exchange::Exchange;
use super::store::Store;
use super::{Inbox, Outgoing, lock, unix_ms, weight};
use crate::transport::Lot;

/// A lone record is synced at once. Those that follow it share one sync in this time, and the bulk one frame.
const SYNC_EVERY: Duration = Duration::from_secs(3);

pub struct Keeper {
    copy: String,
    store: Store,
    exchange: Exchange,
    syncs_at: Instant,
    /// Records that were lost, and that no record says so yet.
    unreported: u64,
    lost_ever: Counter,
    is_failing: bool,
}

impl Keeper {
    pub fn new(copy: &str, store: Store, lost_ever: Counter) -> Self {
        let (copy, now) = (copy.to_owned(), Instant::now());
        let exchange = Exchange::new(now);
        Self { copy, store, exchange, syncs_at: now, unreported: 0, lost_ever, is_failing: false }
    }

    pub fn run(mut self, inbox: &Mutex<Inbox>, send: impl Fn(Outgoing)) {
        self.store.load();
        loop {
            self.turn(inbox, &send);
            let is_idle = {
                let mut inbox = lock(inbox);
                inbox.level_until = self.exchange.level_until();
                inbox.is_idle = inbox.weight == 0 && self.store.is_synced();
                inbox.is_idle && self.unreported == 0
            };
            let deadline = self.exchange.deadline();
            let deadline = if is_idle { deadline } else { deadline.min(self.syncs_at) };
            thread::park_timeout(deadline.saturating_duration_since(Instant::now()));
        }
    }

    fn turn(&mut self, inbox: &Mutex<Inbox>, send: &impl Fn(Outgoing)) {
        let (now, mut inbox) = (Instant::now(), lock(inbox));
        let is_due = now >= self.syncs_at || inbox.is_closing;
        let bulk =
            if take(&mut inbox.has_recipe) || is_due { take(&mut inbox.bulk) } else { Vec::new() };
        let (main, messages) = (take(&mut inbox.main), take(&mut inbox.messages));
        inbox.weight -= main.iter().chain(&bulk).map(weight).sum::<usize>();
        let lost = take(&mut inbox.lost);
        drop(inbox);

        self.lose(lost);
        self.write(Lot::Main, &main, send);
        self.write(Lot::Bulk, &bulk, send);
        for (from, message) in messages {
            match self.exchange.handle_message(&mut self.store, now, from, message) {
                Ok(answer) => answer.into_iter().for_each(send),
                Err(error) => self.complain(&error),
            }
        }
        std::iter::from_fn(|| self.exchange.poll(&self.store, now)).for_each(send);
        if is_due && (!self.store.is_synced() || self.unreported > 0) {
            self.syncs_at = now + SYNC_EVERY;
            self.report_loss(send);
            self.store.sync().unwrap_or_else(|error| self.complain(&error));
        }
    }

    /// Only the first frame is announced. The others learn from it how much more there is to ask for.
    fn write(&mut self, lot: Lot, mut records: &[Record], send: &impl Fn(Outgoing)) {
        let mut first = None;
        while let before @ 1.. = records.len() {
            match self.store.append(lot, &mut records) {
                Ok(frame) => (first, self.is_failing) = (first.or(Some(frame)), false),
                Err(error) => {
                    self.complain(&error);
                    self.lose((before - records.len()) as u64);
                }
            }
        }
        first.into_iter().for_each(|frame| send(Exchange::announce(&mut self.store, frame)));
    }

    fn lose(&mut self, records: u64) {
        self.unreported += records;
        self.lost_ever.inc_by(records);
    }

    fn report_loss(&mut self, send: &impl Fn(Outgoing)) {
        let count @ 1.. = self.unreported else { return };
        let text = format!("{count} records were lost, because the disk was full or stalled");
        let (unix_ms, copy) = (unix_ms(), self.copy.clone());
        let record = [Record { unix_ms, copy, ..Record::saying(RecordKind::Lost, text) }];
        if let Ok(frame) = self.store.append(Lot::Main, &mut &record[..]) {
            self.unreported = 0;
            send(Exchange::announce(&mut self.store, frame));
        }
    }

    fn complain(&mut self, error: &io::Error) {
        if !std::mem::replace(&mut self.is_failing, true) {
            tracing::error!("cannot keep the line's records: {error}");
        }
    }
}
