//! How a copy passes a request on to one of its adapters.

use std::time::Duration;

use reqwest::Response;
use reqwest::header::ACCEPT_ENCODING;
use serde::Serialize;

use super::Error;
use crate::{AdapterListener, tls};

/// For each part of an answer. A frozen adapter has ended itself by then.
const PATIENCE: Duration = Duration::from_secs(15);

/// A client that leaves bodies as they are.
#[derive(Clone, Debug)]
pub struct Relay(reqwest::Client);

impl Default for Relay {
    fn default() -> Self {
        let http = reqwest::Client::builder().tls_backend_preconfigured(tls::client(""));
        let http = http.no_proxy().no_gzip().redirect(reqwest::redirect::Policy::none());
        Self(http.read_timeout(PATIENCE).build().expect("it loads nothing from the system"))
    }
}

impl Relay {
    /// Gives the adapter's answer, whatever its status, with the body unread.
    pub async fn post(
        &self,
        AdapterListener { socket, secret }: &AdapterListener,
        path: &str,
        takes_gzip: bool,
        body: &impl Serialize,
    ) -> Result<Response, Error> {
        let request = self.0.post(format!("http://{socket}{path}")).bearer_auth(secret);
        let request = request.header(ACCEPT_ENCODING, if takes_gzip { "gzip" } else { "identity" });
        Ok(request.json(body).send().await?)
    }
}
