//! The link in the manifest, which a change of keys or of its token replaces.

use std::time::Duration;

use anyhow::Result;
use serde_json::Value;

use super::Credentials;
use crate::client::CopyClient;

/// A copy answers from memory, so one that takes this long is frozen or cut off.
const PATIENCE: Duration = Duration::from_millis(1500);

impl Credentials {
    /// Makes the link anew, at the first copy that answers. One that has lost its list of used links
    /// refuses a link that was made without asking it. If none runs, `baton up` will ask.
    pub async fn renew_console_link(&mut self) -> Result<()> {
        let Some(&line) = self.manifest.lines().first() else { return Ok(()) };
        let (token, mut link) = (&self.manifest.token, None);
        for copy in self.manifest.copies(line) {
            let client = CopyClient::new(copy, token).with_timeout(PATIENCE);
            if let Ok(answer) = client.get::<Value>("/sign-in").await {
                let (root, list) = (Some(client.root()), answer["list"].as_str());
                link = Some(copy.console_link(&self.dir, root, token, None, list)?);
                break;
            }
        }
        link.map_or(Ok(()), |link| self.keep_console_link(link))
    }

    /// Puts a link in the manifest, which no other command can be changing meanwhile.
    pub fn keep_console_link(&mut self, link: String) -> Result<()> {
        self.manifest.console = link;
        self.manifest.save(&self.dir)
    }
}
