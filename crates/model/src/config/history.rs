//! How much of the line's past is kept, and where else it goes.

use std::time::Duration;

use super::error::{Checked, require};
use super::file;
use crate::{Broker, History};

const USUAL_HOURS: u32 = 7 * 24;
/// A week of a full line, and a little more.
const USUAL_MIB: u32 = 5 * 1024;

pub fn resolve(history: &file::History) -> Checked<History> {
    if let Some(url) = &history.export {
        // It has a broker's form. The text is not quoted back, since someone may have put a password in it.
        let rest = url.get_ref().trim_end_matches('/').strip_prefix("http");
        let server = rest.and_then(|rest| Broker::from_url(&format!("mqtt{rest}")));
        require!(
            server.is_some_and(|server| server.tls || server.is_loopback()),
            url,
            "history cannot be exported to this address",
            "write https://HOST:PORT, or http://HOST:PORT on loopback"
        );
    }
    Ok(History {
        keep: Duration::from_hours(history.keep_hours.map_or(USUAL_HOURS, u32::from).into()),
        disk_bytes: u64::from(history.disk_mib.map_or(USUAL_MIB, u32::from)) << 20,
        export: history.export.as_ref().map(|url| url.get_ref().clone()),
    })
}
