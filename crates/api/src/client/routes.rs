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
const MOST_IDLE: usize = 24;
/// A network that fails may say nothing, so once one has brought no answer for this long, a request takes the other too.
const HEAD_START: Duration = Duration::from_millis(250);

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
}

#[derive(Debug)]
pub(super) struct Route {
    http: reqwest::Client,
    root: String,
    answered: Mutex<Option<Instant>>,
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
        Self { http, root, answered: Mutex::default() }
    }

    pub fn request(&self, method: Method, path: &str) -> RequestBuilder {
        self.http.request(method, format!("{}{path}", self.root))
    }

    fn answered(&self) -> std::sync::MutexGuard<'_, Option<Instant>> {
        self.answered.lock().expect("nothing panics while it is held")
    }

    fn has_just_answered(&self) -> bool {
        self.answered().is_some_and(|at| at.elapsed() < HEAD_START)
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
        Self { routes: [first].into_iter().chain(second).collect(), current: Arc::default() }
    }

    /// The first response that any route brings, whatever its status.
    pub async fn send(
        &self,
        repeat: Repeat,
        request: impl Fn(&Route) -> RequestBuilder,
    ) -> Result<Response, Error> {
        if self.routes.len() == 1 {
            return self.send_on(0, &request).await;
        }
        if repeat == Repeat::Harmless {
            return self.send_on_either(&request).await;
        }
        // What can be sent only once must not be spent on finding out which network works.
        if !self.routes[self.current.load(Ordering::Relaxed)].has_just_answered() {
            let probe = |route: &Route| route.request(Method::HEAD, "/").timeout(CONNECT_TIMEOUT);
            drop(self.send_on_either(&probe).await);
        }
        let usual = self.current.load(Ordering::Relaxed);
        match self.send_on(usual, &request).await {
            Err(Error::NotSent(_)) => self.send_on(1 - usual, &request).await,
            result => result,
        }
    }

    async fn send_on_either(
        &self,
        request: &impl Fn(&Route) -> RequestBuilder,
    ) -> Result<Response, Error> {
        let usual = self.current.load(Ordering::Relaxed);
        let [first, second] = [usual, 1 - usual].map(|route| self.send_on(route, request));
        race(first, self.routes[usual].silence(), second).await
    }

    async fn send_on(
        &self,
        route: usize,
        request: &impl Fn(&Route) -> RequestBuilder,
    ) -> Result<Response, Error> {
        let response = request(&self.routes[route]).send().await?;
        *self.routes[route].answered() = Some(Instant::now());
        self.current.store(route, Ordering::Relaxed);
        Ok(response)
    }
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
        let (listener, count) =
            (TcpListener::bind("127.0.0.1:0").unwrap(), Arc::<AtomicUsize>::default());
        let (root, theirs) = (format!("http://{}", listener.local_addr().unwrap()), count.clone());
        thread::spawn(move || {
            for mut stream in listener.incoming().flatten() {
                theirs.fetch_add(1, Ordering::Relaxed);
                thread::spawn(move || {
                    let mut request = [0; 1024];
                    while stream.read(&mut request).is_ok_and(|length| length > 0) {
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
        let repeat = crate::client::copy::repeat_of(&Method::PUT, "/v1/actions/one");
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
