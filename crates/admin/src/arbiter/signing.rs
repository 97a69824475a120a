//! The steps that need the arbiter's key.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, bail, ensure};
use baton_api::SignedRevision;
use baton_files::layout::PlantDir;
use baton_files::{load, provision};
use baton_lease::{Petition, Tally, Terms, Token};
use baton_model::{Epoch, GatewayId, Line, NodeId};
use baton_wire::ArbiterKey;
use serde_json::json;

use super::{Request, floor};
use crate::files;

/// A request is not signed, so whoever carries it can alter it. Honestly it is ahead of the arbiter's
/// count only if records were lost. This many generations can be wasted thousands of times over.
const MOST_UNCOUNTED_GENERATIONS: u32 = 16;

/// Hourly tokens take over a day to use so many.
const FEW_TOKENS: u64 = 32;

/// The arbiter of one plant. It needs its own directory and the lines' configuration, and no more.
pub struct Arbiter {
    plant: PlantDir,
    key: ArbiterKey,
    /// An epoch that the operator has seen the line reach.
    confirmed: Epoch,
    accepts_old_revision: bool,
}

/// A petition that has been checked against the arbiter's own copy of the line's configuration.
#[derive(Debug)]
pub struct Proposal {
    petition: Petition,
    /// The copy that would drive alone.
    pub survivor: String,
    /// The gateways that the token would not cover.
    pub left_out: Vec<String>,
    /// Those that it would cover, and that would not obey it, since they have no epoch of their own.
    pub blank: Vec<String>,
}

/// What a person should know of a token.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Risk {
    /// No gateway has been driven since it started, so its era rests on their disks.
    RestsOnDisks,
    /// Its era has room for only so many more.
    FewLeft(u64),
}

impl Arbiter {
    /// The arbiter whose key lies under `dir`.
    pub fn open(dir: &Path) -> Result<Self> {
        let plant = PlantDir::new(dir);
        ensure!(
            plant.arbiter_key().exists(),
            "there is no arbiter's key at {}: sign where the key is kept, and carry the files \
             with `baton arbiter request` and `baton arbiter deliver`",
            plant.arbiter_key().display()
        );
        Ok(Self {
            key: provision::arbiter(&plant)?,
            plant,
            confirmed: Epoch::NONE,
            accepts_old_revision: false,
        })
    }

    /// Takes the operator's word that the line has reached this epoch, whatever the records say.
    pub fn with_confirmed(self, epoch: Option<Epoch>) -> Self {
        Self { confirmed: epoch.unwrap_or_default(), ..self }
    }

    /// Says whether a survivor may drive though it has missed a revision.
    pub fn accepting_old_revision(self, accepts_old_revision: bool) -> Self {
        Self { accepts_old_revision, ..self }
    }

    /// Checks a petition. A token is safe because *every* gateway co-signs its leases, so a gateway
    /// may be missing only if the operator has named it as `isolated`.
    pub fn consider(&self, request: Request, isolated: &[String]) -> Result<Proposal> {
        let Request { mut petition, applied, names, revision } = request;
        let line = self.line_of(&petition, applied)?;
        let survivor = line.copies.get(petition.survivor.index());
        let survivor = survivor.context("the request is from no copy of this line")?.name.clone();

        ensure!(
            has_the_nodes_of(&line, &petition),
            "{survivor} has copies or a gateway that this arbiter does not know, and a token must cover them \
             all: give the arbiter the line's present line.toml, and the public-keys.toml and any `revision` beside it"
        );

        ensure!(
            petition.voters >= line.roster().voters.number,
            "{survivor} or one of its gateways has not heard that the line's copies have changed. Give its host the \
             line's present directory, restart it, and ask again"
        );

        let dir = self.plant.line(&line.name);
        let deeds =
            [dir.path(), &grants(&self.plant, &line.name)].map(|it| load::deed_in(&dir, it));
        let applied = deeds.iter().flatten().map(|it| it.revision.number()).max().unwrap_or(0);
        if let Some(old) = revision.filter(|&it| it < applied && !self.accepts_old_revision) {
            bail!(
                "{survivor} runs revision {old}, but revision {applied} has been applied, so it would drive by old \
                 logic and wiring. Give its host the line's present directory, restart it, and ask again; or \
                 give --accept-old-revision"
            );
        }

        let ours = petition.gateways.iter().map(|it| line.name_of(it));
        ensure!(
            names.is_empty() && isolated.is_empty()
                || names.iter().eq([&*survivor].into_iter().chain(ours)),
            "this arbiter numbers the nodes of {} otherwise than the survivor, so its token could be for the wrong \
             ones: give it the line's present line.toml, and the `revision` beside that",
            line.name
        );

        let isolated: Vec<_> = isolated.iter().map(|g| gateway(&line, g)).collect::<Result<_>>()?;
        let (left_out, covered): (Vec<_>, Vec<_>) =
            line.roster().gateway_ids().partition(|gateway| isolated.contains(gateway));
        ensure!(!covered.is_empty(), "a token must cover a gateway: leave fewer out");
        for &gateway in left_out.iter() {
            petition.leave_out(gateway);
        }

        let names = |ids: Vec<GatewayId>| ids.into_iter().map(|id| line.name_of(id).to_owned());
        let is_unheard = |id: &GatewayId| petition.stamps.iter().all(|(heard, _)| heard != id);
        let unheard: Vec<_> = names(covered.into_iter().filter(is_unheard).collect()).collect();
        ensure!(
            unheard.is_empty(),
            "{survivor} does not hear {0}, where another copy could be driving. Restore the link; \
             or isolate {0} physically, and state that you have with --isolated {0}",
            unheard.join(",")
        );
        let blank = line.roster().gateways.within(petition.blank).iter().collect();
        Ok(Proposal {
            petition,
            survivor,
            left_out: names(left_out).collect(),
            blank: names(blank).collect(),
        })
    }

    /// Signs a token in an epoch above that of every earlier token of this line that can have been used.
    pub fn sign(&self, proposal: &Proposal, duration: Duration, reseed: bool) -> Result<Token> {
        let _turn = self.take_turn()?;
        let grants = grants(&self.plant, proposal.line());
        let terms = self.terms(proposal, duration, reseed)?;
        // Counted before it is signed: a crash can skip a number, but never repeat one.
        let record = json!({
            "time": humantime::format_rfc3339_seconds(SystemTime::now()).to_string(),
            "survivor": proposal.survivor,
            "left_out": proposal.left_out,
            "terms": terms,
        });
        files::write_json(&record_of(&grants, terms.number), &record)?;
        Ok(terms.sign(|text| self.key.sign(text).into()))
    }

    /// What the operator should know before the next token is signed for this proposal.
    pub fn risks(&self, proposal: &Proposal, reseed: bool) -> Result<Vec<Risk>> {
        let Terms { epoch, stamps, blank, .. } = self.terms(proposal, Duration::ZERO, reseed)?;
        let mut risks = Vec::new();
        if !proposal.petition.is_any_driven && blank.len() < stamps.len() {
            risks.push(Risk::RestsOnDisks);
        }
        let left = epoch.tokens_left().saturating_sub(Petition::KEPT_FOR_RESEEDS);
        if left < FEW_TOKENS {
            risks.push(Risk::FewLeft(left));
        }
        Ok(risks)
    }

    fn terms(&self, proposal: &Proposal, duration: Duration, reseed: bool) -> Result<Terms> {
        let tally = self.tally_for(&proposal.petition)?;
        let terms = proposal.petition.terms(tally, duration, reseed);
        terms.with_context(|| format!("there is no token for {}", proposal.line()))
    }

    /// Our last token, unless the request is too far ahead of it to be believed.
    fn tally_for(&self, petition: &Petition) -> Result<Tally> {
        let Tally { number, epoch } = tally(&grants(&self.plant, &petition.line))?;
        let floor = load::floor(&self.plant.line(&petition.line));
        let counted = number.max(floor.generation());
        let believed = counted.max(self.confirmed.generation()) + MOST_UNCOUNTED_GENERATIONS;
        ensure!(
            petition.generation() <= believed,
            "the request says that {} has had {} tokens, but this arbiter has counted {counted}, so \
             it may have been altered: make a new one. If arbiter/grants was lost, read the line's \
             epoch from `baton status` at the plant, and give it with --line-epoch",
            petition.line,
            petition.generation(),
        );
        Ok(Tally { number: counted, epoch: epoch.max(floor) })
    }

    /// A change of nodes that was cut short may have left its last step in no directory. The plant has signed what the
    /// survivor has `applied`, so that is as good as a file.
    fn line_of(&self, petition: &Petition, applied: Option<SignedRevision>) -> Result<Line> {
        let dir = self.plant.line(&petition.line);
        let ours = load::deed_in(&dir, dir.path()).map(|it| it.revision);
        // The key's machine has the line's file, but none of its programs.
        let line = ours.as_ref().map_or_else(|| Line::load_nodes(&dir.config()), |it| it.line())?;
        ensure!(line.name == petition.line, "the request is for another plant's line");
        let ours = ours.map(|it| it.number());
        let needed = applied.filter(|_| !has_the_nodes_of(&line, petition));
        let later = needed
            .and_then(|it| load::verified_deed(&dir, &it.signed()?))
            .filter(|it| Some(it.revision.number()) > ours);
        Ok(later.map_or(Ok(line), |it| it.revision.line())?)
    }

    fn take_turn(&self) -> Result<File> {
        let turn = File::open(self.plant.arbiter())?;
        turn.lock().context("cannot lock the arbiter's directory")?;
        Ok(turn)
    }
}

fn has_the_nodes_of(line: &Line, petition: &Petition) -> bool {
    petition.survivor.index() < line.copies.len()
        && petition.stamps.iter().all(|(heard, _)| heard.index() < line.gateways.len())
        && petition.gateways.without(line.roster().gateways).is_empty()
        && petition.voters <= line.roster().voters.number
}

/// Has a new line's epochs, and its tokens', begin above those of the line whose place it takes.
pub(crate) fn succeed_a_line(plant: &PlantDir, line: &str) -> Result<()> {
    let epoch = floor::by_date(SystemTime::now());
    // The arbiter's directory may be carried off without the line's files.
    if let Some(records) = records_of(plant, line) {
        let record = record_of(&records, epoch.generation());
        files::write_json(&record, &json!({ "terms": { "epoch": epoch } }))?;
    }
    floor::raise_floor(&plant.line(line), epoch)
}

/// Where the arbiter keeps its records of a line, if its key is in this plant.
pub(crate) fn records_of(plant: &PlantDir, line: &str) -> Option<PathBuf> {
    plant.arbiter_key().exists().then(|| grants(plant, line))
}

fn grants(plant: &PlantDir, line: &str) -> PathBuf {
    plant.arbiter().join("grants").join(line)
}

impl Proposal {
    /// The line that it is about.
    pub fn line(&self) -> &str {
        &self.petition.line
    }
}

fn gateway(line: &Line, name: &str) -> Result<GatewayId> {
    let Some(NodeId::Gateway(gateway)) = line.node_named(name) else {
        let names: Vec<_> = line.each_gateway().map(|gateway| gateway.name.as_str()).collect();
        bail!("{} has no gateway {name}: its gateways are {}", line.name, names.join(", "));
    };
    Ok(gateway)
}

fn record_of(grants: &Path, number: u32) -> PathBuf {
    grants.join(format!("{number:06}.json"))
}

fn tally(grants: &Path) -> Result<Tally> {
    files::create_dir(grants)?;
    let mut number = 0;
    for entry in fs::read_dir(grants)? {
        let found = entry?.path().file_stem().and_then(|stem| stem.to_str()?.parse().ok());
        number = number.max(found.unwrap_or(0));
    }
    let record = fs::read(record_of(grants, number)).unwrap_or_default();
    let record: serde_json::Value = serde_json::from_slice(&record).unwrap_or_default();
    // The gateways' own fences make up for a damaged record. A stored token that opened a generation counts only
    // through those too, since no majority would be above one that went unused.
    let epoch = record["terms"]["epoch"].as_u64().map_or(Epoch::NONE, Epoch);
    let is_a_tokens = record.get("survivor").is_some();
    let epoch = if is_a_tokens && epoch.opens_generation() { Epoch::NONE } else { epoch };
    Ok(Tally { number, epoch })
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;
    use std::thread;

    use baton_model::{BootId, CopyId, LocalTime, Stamp};
    use tempfile::TempDir;

    use super::*;
    use crate::init::{PlantOptions, init};

    fn plant() -> TempDir {
        let dir = tempfile::tempdir().unwrap();
        init(dir.path(), &PlantOptions::default(), Path::new("baton")).unwrap();
        dir
    }

    fn petition(heard: &[u8], newest: Epoch) -> Petition {
        let asked = Stamp::new(BootId(1), LocalTime::default());
        let stamps = heard.iter().map(|&gateway| (GatewayId(gateway), asked)).collect();
        let (line, survivor) = ("line-01".into(), CopyId(1));
        Petition {
            line,
            survivor,
            asked,
            newest,
            stamps,
            fence: Epoch::NONE,
            is_any_driven: false,
            blank: Default::default(),
            gateways: Default::default(),
            voters: 0,
        }
    }

    fn named(petition: Petition) -> Request {
        let gateways = petition.gateways.iter().map(|it| format!("g{}", it.0 + 1));
        Request {
            names: ["b".into()].into_iter().chain(gateways).collect(),
            petition,
            applied: None,
            revision: None,
        }
    }

    #[test]
    fn an_arbiter_that_seats_the_nodes_otherwise_than_the_survivor_signs_nothing() {
        let gateways = baton_model::Gateways::first(4);
        let (dir, petition) = (plant(), Petition { gateways, ..petition(&[0, 1, 2, 3], FENCE) });
        let is_signed = |names: &str| {
            let request = Request {
                petition: petition.clone(),
                applied: None,
                revision: None,
                names: names.split(' ').map(String::from).collect(),
            };
            Arbiter::open(dir.path()).unwrap().consider(request, &["g1".into()]).is_ok()
        };
        assert_eq!(
            ["b g1 g2 g3 g4", "b g2 g1 g3 g4", "c g1 g2 g3 g4"].map(is_signed),
            [true, false, false]
        );
    }

    fn grant(dir: &TempDir, petition: Petition, isolated: &[String]) -> Result<Token> {
        let arbiter = Arbiter::open(dir.path())?;
        arbiter.sign(&arbiter.consider(named(petition), isolated)?, Duration::from_secs(60), false)
    }

    #[test]
    fn an_arbiter_that_has_missed_a_change_of_nodes_signs_nothing() {
        let known = petition(&[0, 1, 2, 3], FENCE);
        let more = Petition { gateways: baton_model::Gateways::first(5), ..known.clone() };
        for later in [more, Petition { voters: 1, ..known }] {
            assert!(grant(&plant(), later, &[]).unwrap_err().to_string().contains("does not know"));
        }
    }

    const FENCE: Epoch = Epoch(8_201);

    fn in_an_era(is_any_driven: bool) -> Petition {
        Petition { fence: FENCE, is_any_driven, ..petition(&[0, 1, 2, 3], FENCE) }
    }

    fn risks(dir: &TempDir, petition: Petition) -> Vec<Risk> {
        let arbiter = Arbiter::open(dir.path()).unwrap();
        arbiter.risks(&arbiter.consider(named(petition), &[]).unwrap(), false).unwrap()
    }

    #[test]
    fn tokens_stay_in_their_era_though_gateways_have_just_started_or_are_left_out_or_they_reseed() {
        let dir = plant();
        let arbiter = Arbiter::open(dir.path()).unwrap();
        let reseed = |proposal| arbiter.sign(&proposal, Duration::from_secs(60), true);
        let tokens = [
            grant(&dir, in_an_era(true), &[]),
            grant(&dir, in_an_era(false), &[]),
            grant(&dir, in_an_era(true), &["g4".into()]),
            arbiter.consider(named(in_an_era(true)), &[]).and_then(reseed),
        ];
        let epochs = tokens.map(|token| token.unwrap().terms.epoch);
        assert!(
            epochs.is_sorted_by(|a, b| a < b) && FENCE < epochs[0] && epochs[3] < FENCE.next_era()
        );
    }

    #[test]
    fn the_arbiter_warns_of_a_token_that_rests_on_disks() {
        let dir = plant();
        assert_eq!(risks(&dir, in_an_era(true)), []);
        assert_eq!(risks(&dir, in_an_era(false)), [Risk::RestsOnDisks]);
    }

    #[test]
    fn the_arbiter_warns_before_an_era_is_full_and_then_signs_only_a_reseed() {
        let dir = plant();
        let after =
            |rounds| Petition { fence: Epoch(8_192).rounds_later(rounds), ..in_an_era(true) };
        assert_eq!(risks(&dir, after(984)), []);
        assert_eq!(risks(&dir, after(985)), [Risk::FewLeft(31)]);
        assert_eq!(risks(&dir, after(1_016)), [Risk::FewLeft(0)]);
        assert!(format!("{:#}", grant(&dir, after(1_017), &[]).unwrap_err()).contains("used up"));
        assert_eq!(reseed(&dir, after(1_017)).terms.epoch.next_era(), Epoch(16_384));
    }

    fn reseed(dir: &TempDir, petition: Petition) -> Token {
        let arbiter = Arbiter::open(dir.path()).unwrap();
        let proposal = arbiter.consider(named(petition), &[]).unwrap();
        arbiter.sign(&proposal, Duration::from_secs(60), true).unwrap()
    }

    #[test]
    fn a_token_that_no_gateway_would_obey_is_signed_only_for_a_reseed() {
        let (dir, first) = (plant(), baton_model::Gateways::first);
        let with_blank =
            |count| Petition { blank: first(count), gateways: first(4), ..in_an_era(false) };
        assert_eq!(grant(&dir, with_blank(3), &[]).unwrap().terms.blank, first(3));
        for refused in [grant(&dir, with_blank(4), &[]), grant(&dir, with_blank(3), &["g4".into()])]
        {
            assert!(format!("{:#}", refused.unwrap_err()).contains("gives up the saved writes"));
        }
        assert_eq!(reseed(&dir, with_blank(4)).terms.number, 2);
    }

    #[test]
    fn an_arbiter_without_the_floor_of_a_remade_line_signs_above_it() {
        let dir = plant();
        let plant = PlantDir::new(dir.path());
        succeed_a_line(&plant, "line-01").unwrap();
        let first = load::floor(&plant.line("line-01"));
        fs::remove_file(plant.line("line-01").floor()).unwrap();
        assert!(
            grant(&dir, petition(&[0, 1, 2, 3], Epoch::NONE), &[]).unwrap().terms.epoch > first
        );
    }

    #[test]
    fn an_arbiter_with_only_the_floor_of_a_remade_line_signs_above_it_though_a_fence_is_lower() {
        let dir = plant();
        let floor = floor::by_date(SystemTime::now());
        floor::raise_floor(&PlantDir::new(dir.path()).line("line-01"), floor).unwrap();
        assert!(grant(&dir, in_an_era(false), &[]).unwrap().terms.epoch > floor);
    }

    #[test]
    fn a_stored_token_that_opened_a_generation_and_went_unused_leads_no_token_there() {
        let last = Epoch::of_token(3, CopyId(2));
        for terms in [json!({ "generation": 3 }), json!({ "number": 3, "epoch": last })] {
            let dir = plant();
            let grants = dir.path().join("arbiter/grants/line-01");
            files::create_dir(&grants).unwrap();
            let record = json!({ "survivor": "c", "terms": terms });
            files::write_json(&record_of(&grants, 3), &record).unwrap();
            let Terms { number, epoch, .. } = grant(&dir, in_an_era(false), &[]).unwrap().terms;
            assert!(number == 4 && FENCE < epoch && epoch < FENCE.next_era());
        }
    }

    #[test]
    fn arbiters_that_sign_at_once_never_share_a_number() {
        let dir = plant();
        let sign = || grant(&dir, petition(&[0, 1, 2, 3], Epoch::NONE), &[]).unwrap();
        let tokens = thread::scope(|s| [(); 8].map(|()| s.spawn(sign)).map(|t| t.join().unwrap()));
        let generations: BTreeSet<_> = tokens.iter().map(|t| t.terms.number).collect();
        assert_eq!(generations, (1..=8).collect());
    }

    #[test]
    fn a_count_that_is_behind_the_line_moves_above_it_for_good() {
        let dir = plant();
        let after =
            |newest| grant(&dir, petition(&[0, 1, 2, 3], newest), &[]).unwrap().terms.number;
        assert_eq!(after(Epoch::of_token(7, CopyId(0))), 8);
        assert_eq!(after(Epoch::NONE), 9);
    }

    #[test]
    fn a_request_that_is_far_ahead_of_the_count_gets_no_token_and_uses_nothing_up() {
        let dir = plant();
        for generation in [Epoch::LAST_GENERATION - 1, 100_000, 17] {
            let altered = || petition(&[0, 1, 2, 3], Epoch::of_generation(generation));
            let refusal = grant(&dir, altered(), &[]).unwrap_err().to_string();
            assert!(refusal.contains("--line-epoch"), "{refusal}");
        }
        let honest = grant(&dir, petition(&[0, 1, 2, 3], Epoch::NONE), &[]).unwrap();
        assert_eq!(honest.terms.number, 1);
    }

    #[test]
    fn an_arbiter_that_has_lost_its_records_takes_the_operators_word_for_the_epoch() {
        let (dir, seen) = (plant(), Epoch::of_token(500, CopyId(0)));
        let arbiter = Arbiter::open(dir.path()).unwrap().with_confirmed(Some(seen));
        let sign = |newest| {
            let proposal = arbiter.consider(named(petition(&[0, 1, 2, 3], newest)), &[])?;
            arbiter.sign(&proposal, Duration::from_secs(60), false)
        };
        assert!(sign(Epoch::of_generation(100_000)).is_err());
        assert_eq!(sign(seen).unwrap().terms.number, 501);
    }

    #[test]
    fn an_arbiter_that_has_not_heard_of_a_new_gateway_does_not_leave_it_out() {
        let refusal = grant(&plant(), petition(&[0, 1, 2, 3, 4], Epoch::NONE), &[]).unwrap_err();
        assert!(refusal.to_string().contains("does not know"), "{refusal}");
    }

    #[test]
    fn an_unheard_gateway_is_left_out_only_by_name() {
        let dir = plant();
        let without = |name: &str| grant(&dir, petition(&[0, 1, 3], Epoch::NONE), &[name.into()]);
        assert!(without("g1").unwrap_err().to_string().contains("--isolated g3"));
        assert!(without("a").unwrap_err().to_string().contains("no gateway a"));
        let token = without("g3").unwrap();
        assert_eq!((token.terms.stamps.len(), token.terms.number), (3, 1));
    }
}
