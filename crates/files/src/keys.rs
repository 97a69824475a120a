//! The public keys of a line's nodes, which come from its file of them and from its revisions.

use baton_model::Revision;
use baton_wire::PublicKeys;

use crate::layout::LineDir;

/// Adds the nodes that a revision has brought, so that no host needs a new file when one joins.
///
/// A rotation gives every node another key, and puts them all in the file. Whom to trust as the arbiter,
/// and for revisions, is always the file's word.
pub fn with_nodes_of(revision: &Revision, mut keys: PublicKeys) -> PublicKeys {
    let text = revision.contents().ok().and_then(|mut it| it.files.remove(LineDir::PUBLIC_KEYS));
    let carried = text.and_then(|text| PublicKeys::from_text(&text).ok());
    let current = carried.filter(|carried| carried.editions() == keys.editions());
    keys.nodes.extend(current.into_iter().flat_map(|carried| carried.nodes));
    keys
}
