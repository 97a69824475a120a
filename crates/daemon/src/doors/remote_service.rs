//! How a door's thread asks things of the copy: as short tasks on the point thread.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use baton_model::{Line, PointId};
use baton_points::Reading;
use tokio::runtime::Handle;

use crate::access::{Access, Caller};
use crate::api::State;
use crate::copy::{Footing, Refusal, Service};

/// The most points that are read without letting the point plane take a turn.
const SLICE: usize = 2_000;
/// After so long a client has given up, and its write could overwrite a later one.
pub const ABANDONED_AFTER: Duration = Duration::from_secs(2);

#[derive(Clone)]
pub struct RemoteService {
    service: Service,
    point_thread: Handle,
}

/// What came of a write.
pub enum Writing {
    Saved,
    /// A survivor took it.
    Unsaved,
    /// The copy is catching up, or was stalled. Nothing has changed.
    NotTried,
    Refused(Refusal),
}

impl RemoteService {
    pub fn new(service: &Service) -> Self {
        Self { service: service.clone(), point_thread: Handle::current() }
    }

    pub fn line(&self) -> &Arc<Line> {
        self.service.line()
    }

    pub fn access(&self) -> &Access {
        self.service.access()
    }

    pub async fn footing(&self) -> Footing {
        self.ask(|service| async move { service.footing() }).await
    }

    /// The readings of these points, unless the copy is catching up.
    pub async fn read(&self, points: &[PointId]) -> Option<Vec<Reading>> {
        let mut readings = Vec::with_capacity(points.len());
        for slice in points.chunks(SLICE).map(<[_]>::to_vec) {
            let (_, read) =
                self.ask(|service| async move { service.sample(&slice).await }).await.ok()?;
            readings.extend(read);
        }
        Some(readings)
    }

    pub async fn write(&self, caller: Caller, values: BTreeMap<String, f64>) -> Writing {
        let asked = Instant::now();
        self.ask(|service| async move {
            if asked.elapsed() >= ABANDONED_AFTER || service.footing().state == State::CatchingUp {
                return Writing::NotTried;
            }
            match service.write(&caller, values).await {
                Ok(written) if written.saved => Writing::Saved,
                Ok(_) => Writing::Unsaved,
                Err(refusal) => Writing::Refused(refusal),
            }
        })
        .await
    }

    /// Once the point thread has ended this never returns, and the process is about to exit.
    async fn ask<F>(&self, task: impl FnOnce(Service) -> F) -> F::Output
    where
        F: Future<Output: Send + 'static> + Send + 'static,
    {
        match self.point_thread.spawn(task(self.service.clone())).await {
            Ok(answer) => answer,
            Err(_) => std::future::pending().await,
        }
    }
}
