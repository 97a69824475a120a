//! An arbiter's token, altered as JSON or in its terms, and given to the survivor of a running line.
#![no_main]

use baton_fuzz::Edit;
use baton_lease::{Terms, Token};
use baton_model::{CopyId, GatewayId};
use baton_sim::{Detail, Fault, Setup, World, ms};

const SURVIVOR: CopyId = CopyId(2);

libfuzzer_sys::fuzz_target!(|input: (bool, Vec<Edit>)| {
    let (is_signed_afterwards, edits) = input;
    let edited = |mut bytes| {
        edits.iter().for_each(|edit| edit.apply(&mut bytes));
        bytes
    };
    let mut world = World::new(Setup::default(), 0, Detail::Nothing);
    world.run_for(ms(2000));
    for copy in [CopyId(0), CopyId(1)] {
        world.inject(Fault::Kill(copy.into()));
    }
    world.run_for(ms(2000));
    let terms = world.petition(SURVIVOR, ms(60_000), false).unwrap();
    if is_signed_afterwards {
        let terms = postcard::from_bytes::<Terms>(&edited(postcard::to_stdvec(&terms).unwrap()));
        // The simulator's judge has no name for a survivor that the line lacks.
        let terms = terms.ok().filter(|terms| terms.epoch.owner() <= SURVIVOR);
        let Some(token) = terms.map(|terms| world.grant(terms)) else { return };
        world.present(SURVIVOR, token);
        world.run_for(ms(3000));
    } else {
        let genuine = world.grant(terms);
        let token = serde_json::from_slice::<Token>(&edited(serde_json::to_vec(&genuine).unwrap()));
        let Ok(token) = token else { return };
        let is_genuine = token == genuine;
        world.present(SURVIVOR, token);
        world.run_for(ms(3000));
        let last = world.last_accepted(GatewayId(0)).unwrap();
        assert_eq!(last.epoch.is_token(), is_genuine);
    }
});
