//! An arbiter's token, altered as JSON or in its terms, and given to the survivor of a running line.

use baton_lease::{Terms, Token};
use baton_model::GatewayId;
use baton_sim::{World, ms};

use crate::messages::{STANDBY as SURVIVOR, without_a_majority};
use crate::snapshot::Snapshot;
use crate::{Edit, case};

thread_local! {
    static WORLD: Snapshot<World> = Snapshot::of((), |()| without_a_majority());
}

/// Runs one case.
pub fn run(bytes: &[u8]) {
    let Some(case) = case::<(bool, Vec<Edit>)>(bytes) else { return };
    WORLD.with(|world| world.try_case(&case, present));
}

fn present(world: &mut World, (is_signed_afterwards, edits): &(bool, Vec<Edit>)) {
    let edited = |mut bytes| {
        for edit in edits.iter() {
            edit.apply(&mut bytes);
        }
        bytes
    };
    let terms = world.petition(SURVIVOR, ms(60_000), false).expect("it is running");
    if *is_signed_afterwards {
        let terms = postcard::from_bytes::<Terms>(&edited(postcard::to_stdvec(&terms).unwrap()));
        // The simulator's judge has no name for a survivor that the line lacks.
        let terms = terms.ok().filter(|terms| terms.epoch.owner() <= SURVIVOR);
        let Some(token) = terms.map(|terms| world.grant(terms)) else { return };
        drives_with(world, token);
    } else {
        let genuine = world.grant(terms);
        let token = serde_json::from_slice::<Token>(&edited(serde_json::to_vec(&genuine).unwrap()));
        let Ok(token) = token else { return };
        let is_genuine = token == genuine;
        assert_eq!(drives_with(world, token), is_genuine);
    }
}

fn drives_with(world: &mut World, token: Token) -> bool {
    world.present(SURVIVOR, token);
    world.run_for(ms(200));
    world.write(SURVIVOR, &world.writable_points());
    world.run_for(ms(200));
    world.last_accepted(GatewayId(0)).is_some_and(|last| last.epoch.is_token())
}
