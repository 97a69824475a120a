//! Driving alone, under the arbiter's token.

use baton_model::{Epoch, GatewayId, Gateways, LocalTime, Now};

use super::Elector;
use super::term::Term;
use crate::{Closure, Event, Message, Petition, Terms, Token, TokenError};

/// A token in use. Unlike a majority's term, it outlasts a lapse of its lease.
#[derive(Debug)]
pub(super) struct Survival {
    pub term: Term,
    token: Terms,
}

/// A token that we take up only once all its gateways would, since that ends any token in use.
#[derive(Debug)]
pub(super) struct Offer {
    token: Token,
    undecided: Gateways,
    next_ask: LocalTime,
}

impl Elector {
    /// What the arbiter needs in order to name this copy the survivor.
    pub fn petition(&self, now: Now) -> Petition {
        let reports = self.detector.audible(now.local).map(|heard| heard.report);
        Petition {
            line: self.out.line_name.clone(),
            survivor: self.me,
            asked: self.out.stamp(now.local),
            newest: self.newest_epoch().max(self.ceiling.saved()),
            stamps: reports.clone().map(|it| (it.quote.gateway, it.quote.stamp)).collect(),
            fence: self.detector.newest_fence(),
            blank: reports
                .clone()
                .filter(|it| !it.has_own_epoch)
                .map(|it| it.quote.gateway)
                .collect(),
            gateways: self.out.roster.gateways,
            is_any_driven: reports.clone().any(|report| report.has_obeyed()),
            voters: reports
                .clone()
                .map(|it| it.voters)
                .fold(self.out.roster.voters.number, u32::min),
        }
    }

    /// Takes a token to the gateways, which have the last word on it.
    pub fn handle_token(&mut self, now: Now, token: Token) -> Result<(), TokenError> {
        token.authenticate(&self.out.line_name, &*self.out.notary)?;
        let terms = token.terms.clone();
        // No gateway would heed an epoch beyond the limit, and the ceiling would keep it for good.
        if !terms.fits(self.out.roster) || !self.sanity_limit.admits(now.local, terms.epoch) {
            return Err(TokenError::Malformed);
        }
        if terms.epoch.owner() != self.me {
            return Err(TokenError::WrongSurvivor);
        }
        if !self.out.roster.voters.all().contains(self.me) {
            return Err(TokenError::NoVoter);
        }
        // A majority that came after the request may have left the token's era without hearing of it.
        let obeyed = self.detector.newest_obeyed();
        if obeyed > terms.epoch && !obeyed.is_token() && self.token_used < Some(terms.epoch) {
            return Err(TokenError::MajorityDrives);
        }
        self.check_token(now.local, &terms)?;
        if !self.detector.served(now.local, |epoch| !epoch.is_token()).is_empty() {
            return Err(TokenError::MajorityDrives);
        }
        match &self.survival {
            Some(held) if held.token == terms => return Ok(()),
            Some(held) if held.token.epoch >= terms.epoch => return Err(TokenError::Outranked),
            _ if self.token_used >= Some(terms.epoch) => return Err(TokenError::Outranked),
            _ => {}
        }
        let undecided = terms.stamps.iter().map(|&(gateway, _)| gateway).collect();
        self.offer = Some(Offer { token, undecided, next_ask: now.local });
        self.token_refusal = None;
        self.out.wake_at(now.local);
        Ok(())
    }

    pub(super) fn handle_would_cosign(&mut self, from: GatewayId, epoch: Epoch) {
        if let Some(offer) = self.offer.as_mut().filter(|offer| offer.token.terms.epoch == epoch) {
            offer.undecided = offer.undecided.without([from].into_iter().collect());
        }
    }

    pub(super) fn step_offer(&mut self, now: LocalTime) {
        let Some(mut offer) = self.offer.take() else { return };
        if let Err(why) = self.check_token(now, &offer.token.terms) {
            self.token_refusal = Some(why);
        } else if offer.undecided.is_empty() {
            self.end_survival(Closure::Fenced);
            let token = offer.token.terms.clone();
            self.floors.hear_of(token.epoch);
            let term = Term::of_token(now, offer.token, &self.out);
            self.survival = Some(Survival { term, token });
            self.token_refusal = None;
        } else {
            if self.out.fires(now, &mut offer.next_ask, self.out.timing.retry) {
                let message = Message::Offer(Box::new(offer.token.clone()));
                for gateway in offer.undecided.iter() {
                    self.out.send(gateway, message.clone());
                }
            }
            self.offer = Some(offer);
        }
    }

    fn check_token(&self, now: LocalTime, terms: &Terms) -> Result<(), TokenError> {
        let age = terms.asked.age(self.out.boot, now).ok_or(TokenError::Restarted)?;
        if age >= terms.duration {
            return Err(TokenError::Expired);
        }
        if self.detector.newest_fence() > terms.epoch {
            return Err(TokenError::Outranked);
        }
        Ok(())
    }

    /// One refusal is final, since every gateway must sign and none changes its mind.
    pub(super) fn handle_token_refused(&mut self, epoch: Epoch, why: TokenError) {
        let was_offered = self.offer.take_if(|offer| offer.token.terms.epoch == epoch).is_some();
        let is_in_use = self.survival.as_ref().is_some_and(|held| held.token.epoch == epoch);
        if was_offered || is_in_use {
            self.token_refusal = Some(why);
            self.out.tell(Event::TokenRefused(why));
        }
        if is_in_use {
            self.end_survival(closure(why));
        }
    }

    pub(super) fn step_survival(&mut self, now: Now) {
        let Some(Survival { token, .. }) = &self.survival else { return };
        if let Err(why) = self.check_token(now.local, token) {
            self.token_refusal = Some(why);
            return self.end_survival(closure(why));
        }
        let Some(Survival { term, token, .. }) = &mut self.survival else { return };
        term.step(now, &self.detector, &mut self.rng, &mut self.out);
        if self.token_used != Some(token.epoch) && term.is_leased(now.local, &self.out) {
            self.token_used = Some(token.epoch);
            let Terms { epoch, number, reseed, .. } = *token;
            self.out.tell(Event::Surviving { epoch, number, reseed });
        }
    }

    fn end_survival(&mut self, why: Closure) {
        if let Some(epoch) = self.token_used
            && self.is_survivor()
        {
            self.out.tell(Event::Lost(epoch, why));
        }
        self.survival = None;
    }

    /// Whether we have a token under which the gateways have granted a lease.
    fn is_survivor(&self) -> bool {
        self.survival.as_ref().is_some_and(|held| Some(held.token.epoch) == self.token_used)
    }
}

fn closure(why: TokenError) -> Closure {
    if why == TokenError::Outranked { Closure::Fenced } else { Closure::Expired }
}
