//! The ways to one copy: one, or one on each of two networks.

use std::net::IpAddr;
use std::pin::pin;
use std::sync::Arc;
use std::sync::Mutex;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use reqwest::{Method, RequestBuilder, Response};
use tokio_rustls::rustls::ClientConfig;

use super::Error;

/// Long enough for TCP to repeat a lost SYN once.
const CONNECT_TIMEOUT: Duration = Duration::from_millis(1500);
/// The many connections that an outage leaves behind must not pile up as open files.
const IDLE_TIMEOUT: Duration = Duration::from_secs(5);
/// But a busy copy answers all its writes together, and each connection beyond these would then be made anew for the next.
const MOST_IDLE: usize = 64;
/// A network that fails may say nothing, so once one has brought no answer for this long, a request takes the other too.
const HEAD_START: Duration = Duration::from_millis(250);
/// A route that brings no answer for this long is probed, and is silent if the probe brings none as quickly.
const PROBE_AFTER: Duration = Duration::from_millis(75);
/// A body of up to so many bytes fits, with its headers, in a packet that any network carries.
const SHORT_BODY: usize = 200;
/// Fills a packet on Ethernet.
const FULL_PACKET: usize = 1500;

/// Whether a request does harm if it arrives twice.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Repeat {
    Harmless,
    Never,
}

/// Clones share their connections, and keep to the route that answered last.
#[derive(Clone, Debug)]
pub(super) struct Routes {
    routes: Arc<[Route]>,
    current: Arc<AtomicUsize>,
    /// When the last probe for short requests ended. It is held during one.
    probed: Arc<tokio::sync::Mutex<Option<Instant>>>,
}

#[derive(Debug)]
pub(super) struct Route {
    http: reqwest::Client,
    root: String,
    signs: Arc<Mutex<Signs>>,
}

/// When a route last brought an answer, and when it was probed since.
#[derive(Debug, Default)]
struct Signs {
    answered: Option<Instant>,
    probed: Option<Instant>,
}

impl Route {
    pub fn new(root: String, tls: ClientConfig, from: Option<IpAddr>) -> Self {
        let http = reqwest::Client::builder()
            .tls_backend_preconfigured(tls)
            .local_address(from)
            .no_proxy()
            .retry(reqwest::retry::never())
            // Or the kernel would go on sending a change that we have given up, even after we exit.
            .tcp_linger(Duration::ZERO)
            .connect_timeout(CONNECT_TIMEOUT)
            .pool_idle_timeout(IDLE_TIMEOUT)
            .pool_max_idle_per_host(MOST_IDLE)
            .build()
            .expect("it loads nothing from the system");
        Self { http, root, signs: Arc::default() }
    }

    pub fn request(&self, method: Method, path: &str) -> RequestBuilder {
        self.http.request(method, format!("{}{path}", self.root))
    }

    fn signs(&self) -> std::sync::MutexGuard<'_, Signs> {
        self.signs.lock().expect("nothing panics while it is held")
    }

    fn has_just_answered(&self) -> bool {
        self.signs().answered.is_some_and(|at| at.elapsed() < HEAD_START)
    }

    pub fn is_silent(&self) -> bool {
        self.signs().probed.is_some_and(|at| at.elapsed() >= PROBE_AFTER)
    }

    /// Returns once the route [is silent](Self::is_silent). All who wait for that share one probe.
    pub async fn falls_silent(&self) {
        let began = Instant::now();
        while !self.is_silent() {
            let (now, since) = (Instant::now(), {
                let signs = self.signs();
                signs.probed.unwrap_or(signs.answered.map_or(began, |at| at.max(began)))
            });
            if now < since + PROBE_AFTER {
                tokio::time::sleep_until((since + PROBE_AFTER).into()).await;
            } else if *self.signs().probed.get_or_insert(now) == now {
                // It outlives this wait, so that a late answer still clears the route.
                let probe = self.request(Method::HEAD, "/").timeout(CONNECT_TIMEOUT).send();
                let signs = self.signs.clone();
                tokio::spawn(async move {
                    if probe.await.is_ok() {
                        note_answer(&signs);
                    }
                });
            }
        }
    }

    /// Any request's answer puts this off. To ask a copy twice for being slow would make it slower.
    async fn silence(&self) {
        tokio::time::sleep(HEAD_START).await;
        while self.has_just_answered() {
            tokio::time::sleep(HEAD_START).await;
        }
    }
}

impl Routes {
    pub fn new(first: Route, second: Option<Route>) -> Self {
        let routes = [first].into_iter().chain(second).collect();
        Self { routes, current: Arc::default(), probed: Arc::default() }
    }

    /// The root of the route that answered last.
    pub fn root(&self) -> &str {
        &self.usual().root
    }

    /// The route that answered last.
    pub fn usual(&self) -> &Route {
        &self.routes[self.current.load(Ordering::Relaxed)]
    }

    /// The first response that any route brings, whatever its status.
    pub async fn send(
        &self,
        repeat: Repeat,
        request: impl Fn(&Route) -> RequestBuilder,
    ) -> Result<Response, Error> {
        if self.routes.len() == 1 {
            return self.send_on(0, request(&self.routes[0])).await;
        }
        if repeat == Repeat::Harmless {
            return Ok(self.send_on_either(&request).await?.1);
        }
        let usual = self.current.load(Ordering::Relaxed);
        let as_usual = request(&self.routes[usual]);
        let sound = self.sound_route(usual, body_length(&as_usual).unwrap_or(0)).await;
        let first = if sound == usual { as_usual } else { request(&self.routes[sound]) };
        match self.send_on(sound, first).await {
            Err(Error::NotSent(_)) => {
                self.send_on(1 - sound, request(&self.routes[1 - sound])).await
            }
            result => result,
        }
    }

    /// What can be sent only once must not be spent on finding out which network works. One may lose just the long packets.
    async fn sound_route(&self, usual: usize, length: usize) -> usize {
        if length > SHORT_BODY {
            return self.probe(usual, FULL_PACKET).await;
        }
        if self.routes[usual].has_just_answered() {
            return usual;
        }
        // All who wait share one probe, or a copy that is slow would get three requests for each.
        let began = Instant::now();
        let mut probed = self.probed.lock().await;
        if probed.is_some_and(|ended| ended >= began) {
            return self.current.load(Ordering::Relaxed);
        }
        let sound = self.probe(usual, 0).await;
        *probed = Some(Instant::now());
        sound
    }

    /// The route that first answers a request with so many bytes more, or else the `usual` one.
    async fn probe(&self, usual: usize, filler: usize) -> usize {
        let filler = "x".repeat(filler);
        let probe = |route: &Route| {
            route
                .request(Method::HEAD, "/")
                .header("baton-filler", &filler)
                .timeout(CONNECT_TIMEOUT)
        };
        self.send_on_either(&probe).await.map_or(usual, |it| it.0)
    }

    /// Also says which has answered.
    async fn send_on_either(
        &self,
        request: &impl Fn(&Route) -> RequestBuilder,
    ) -> Result<(usize, Response), Error> {
        let usual = self.current.load(Ordering::Relaxed);
        let [first, second] = [usual, 1 - usual].map(|route| async move {
            Ok((route, self.send_on(route, request(&self.routes[route])).await?))
        });
        race(first, self.routes[usual].silence(), second).await
    }

    async fn send_on(&self, route: usize, request: RequestBuilder) -> Result<Response, Error> {
        let response = request.send().await?;
        note_answer(&self.routes[route].signs);
        self.current.store(route, Ordering::Relaxed);
        Ok(response)
    }
}

fn note_answer(signs: &Mutex<Signs>) {
    *signs.lock().expect("nothing panics while it is held") =
        Signs { answered: Some(Instant::now()), probed: None };
}

fn body_length(request: &RequestBuilder) -> Option<usize> {
    Some(request.try_clone()?.build().ok()?.body()?.as_bytes()?.len())
}

/// The first success. `second` begins when `first` has failed, or when `doubt` has come.
async fn race<T>(
    first: impl Future<Output = Result<T, Error>>,
    doubt: impl Future<Output = ()>,
    second: impl Future<Output = Result<T, Error>>,
) -> Result<T, Error> {
    let (mut first, mut second) = (pin!(first), pin!(second));
    let (ended, was_first) = tokio::select! {
        result = &mut first => (result, true),
        result = async { doubt.await; second.as_mut().await } => (result, false),
    };
    let Err(error) = ended else { return ended };
    let last = if was_first { second.await } else { first.await };
    // If either may have arrived, the caller must not be told that nothing was sent.
    last.map_err(|other| if matches!(error, Error::NotSent(_)) { other } else { error })
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};
    use std::net::TcpListener;
    use std::thread;

    use tokio::sync::oneshot;

    use super::*;

    /// A route to a server that answers at once, except to `/slow`; and a count of its connections.
    fn server() -> (Route, Arc<AtomicUsize>) {
        server_for_up_to(usize::MAX)
    }

    /// It never gets a request of more bytes.
    fn server_for_up_to(most: usize) -> (Route, Arc<AtomicUsize>) {
        let (listener, count) =
            (TcpListener::bind("127.0.0.1:0").unwrap(), Arc::<AtomicUsize>::default());
        let (root, theirs) = (format!("http://{}", listener.local_addr().unwrap()), count.clone());
        thread::spawn(move || {
            for mut stream in listener.incoming().flatten() {
                theirs.fetch_add(1, Ordering::Relaxed);
                thread::spawn(move || {
                    let mut request = [0; 8192];
                    while let Ok(length @ 1..) = stream.read(&mut request) {
                        if length > most {
                            continue;
                        }
                        thread::sleep(
                            HEAD_START * 4 * u32::from(request.starts_with(b"GET /slow")),
                        );
                        _ = stream.write_all(b"HTTP/1.1 204 No Content\r\n\r\n");
                    }
                });
            }
        });
        (Route::new(root, crate::tls::client_since("", None), None), count)
    }

    #[tokio::test]
    async fn a_dose_that_may_have_arrived_on_one_network_is_not_sent_again_unannounced() {
        let ((first, _), (second, _)) = (server(), server());
        let repeat = crate::client::copy::sending::repeat_of(&Method::PUT, "/v1/actions/one");
        let unanswered =
            |route: &Route| route.request(Method::GET, "/slow").timeout(HEAD_START * 2);
        let sent = AtomicUsize::new(0);
        let counted = |route: &Route| {
            sent.fetch_add(1, Ordering::Relaxed);
            unanswered(route)
        };
        assert!(Routes::new(first, Some(second)).send(repeat, counted).await.is_err());
        assert_eq!(sent.into_inner(), 1);
    }

    #[tokio::test]
    async fn a_change_that_may_have_arrived_on_one_network_is_not_sent_again_on_the_other() {
        let ((first, _), (second, connections)) = (server(), server());
        let routes = Routes::new(first, Some(second));
        let change = |route: &Route| route.request(Method::GET, "/slow").timeout(HEAD_START * 2);
        assert!(matches!(routes.send(Repeat::Never, change).await, Err(Error::NoAnswer(_))));
        assert_eq!(connections.load(Ordering::Relaxed), 0);
    }

    #[tokio::test]
    async fn a_long_change_takes_the_network_that_carries_long_packets() {
        let ((first, _), (second, _)) = (server_for_up_to(1000), server());
        let sound = second.root.clone();
        let routes = Routes::new(first, Some(second));
        routes.send(Repeat::Harmless, |it| it.request(Method::GET, "/")).await.unwrap();
        let change =
            |it: &Route| it.request(Method::POST, "/").body(vec![0; 3000]).timeout(IDLE_TIMEOUT);
        routes.send(Repeat::Never, change).await.unwrap();
        assert_eq!(routes.root(), sound);
    }

    #[tokio::test]
    async fn changes_that_wait_to_learn_which_network_works_share_one_probe() {
        let ((first, connections), (second, _)) = (server_for_up_to(0), server());
        let routes = Routes::new(first, Some(second));
        let sound = || routes.sound_route(0, 0);
        assert_eq!(tokio::join!(sound(), sound(), sound()), (1, 1, 1));
        assert!(connections.load(Ordering::Relaxed) <= 1);
    }

    #[tokio::test]
    async fn a_copy_that_is_merely_slow_is_not_asked_twice() {
        let ((first, _), (second, connections)) = (server(), server());
        let routes = Routes::new(first, Some(second));
        let get = |path| routes.send(Repeat::Harmless, move |it| it.request(Method::GET, path));
        let (done, mut is_done) = oneshot::channel();
        let slow = async { done.send(get("/slow").await.unwrap()) };
        let others = async {
            while is_done.try_recv().is_err() {
                get("/").await.unwrap();
            }
        };
        _ = tokio::join!(slow, others);
        assert_eq!(connections.load(Ordering::Relaxed), 0);
    }
}
