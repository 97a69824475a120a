//! What a client shows one copy in the name of its token.

use std::sync::Mutex;

use reqwest::Response;

use crate::binding::{Audience, REALM_HEADER};

const UNPOISONED: &str = "nothing panics under this lock";

#[derive(Debug)]
pub struct Bearer {
    token: String,
    /// The token as it is bound now, unless it must be shown whole.
    bound: Option<Mutex<(Audience, String)>>,
}

impl Bearer {
    pub fn new(token: &str, audience: Option<Audience>) -> Self {
        let bind = |audience: Audience| audience.bind(token).map(|bound| (audience, bound).into());
        Self { token: token.into(), bound: audience.and_then(bind) }
    }

    pub fn shown(&self) -> String {
        match &self.bound {
            Some(bound) => bound.lock().expect(UNPOISONED).1.clone(),
            None => self.token.clone(),
        }
    }

    /// Follows the copy into a new realm. It can name any, but not another line or copy.
    pub fn hear(&self, response: &Response) {
        let realm = response.headers().get(REALM_HEADER);
        let realm = realm.and_then(|realm| realm.to_str().ok()?.parse().ok());
        let Some((realm, bound)) = realm.zip(self.bound.as_ref()) else { return };
        let (audience, shown) = &mut *bound.lock().expect(UNPOISONED);
        if std::mem::replace(&mut audience.realm, realm) != realm {
            *shown = audience.bind(&self.token).expect("it was bound before");
        }
    }
}
