//! One checksummed file, appended to and now and then replaced whole.
//!
//! The file is a frame with a heading, a frame with an image of the whole state, and then one frame
//! for each later save. It ends in zeros, by which we know that its end has not been cut off.
//!
//! A backup that is put back is either a new file, born later than its heading says, or is written over
//! the old one, and is then shorter than that was. Its [`Provenance`] shows both, and it counts as old,
//! unless a note off its volume shows that it ends with the last save. So does any file that falls short of that note.

mod file;
pub mod frames;
mod memory;
mod ration;
mod receipt;
mod writer;

pub use self::file::{Disk, Extent, FileDisk, Provenance, birth_of, lies_at};
pub use self::memory::MemoryDisk;
pub use self::writer::Writer;

/// Whether a file that has come so far was put back from a backup.
pub fn is_old(file: Extent, provenance: Provenance) -> bool {
    if let Some(save) = provenance.last_save {
        if save.born == file.born && save.length <= file.length {
            return false;
        }
        // The last seal was never synced. A file that names no birth has no place in the order.
        if file.born > 0 && (file.born, file.length + frames::SEAL) < (save.born, save.length) {
            return true;
        }
    }
    (1..provenance.born).contains(&file.born) || file.length < provenance.synced
}
