//! A real file on disk. The simulator's stories tear and corrupt the files of a running line.

use baton_model::{CopyId, Foreign, Identity, Line};
use baton_points::{Disk, FileDisk, Loss, MemoryDisk, OpenError, Store};

const A: CopyId = CopyId(0);
const B: CopyId = CopyId(1);

#[test]
fn only_init_makes_a_disk_a_member_and_only_of_one_copy() {
    let (line, directory) = (baton_model::example(3), tempfile::tempdir().unwrap());
    let disk = || FileDisk::new(directory.path());
    assert_eq!(Store::open(disk(), &line, A).unwrap().1.loss(), Some(Loss::Empty));
    Store::init(disk(), &line, A).unwrap();
    assert_eq!(Store::open(disk(), &line, A).unwrap().1.loss(), None);
    assert!(matches!(Store::open(disk(), &line, B), Err(OpenError::Foreign(_))));
    assert!(Store::init(disk(), &line, A).is_err());
}

#[test]
fn a_real_file_holds_what_was_last_replaced_and_appended() {
    let directory = tempfile::tempdir().unwrap();
    let mut disk = FileDisk::new(directory.path());
    disk.replace(b"a long first image", 20).unwrap();
    disk.replace(b"image", 7).unwrap();
    disk.lengthen(15).unwrap();
    disk.append(b", record").unwrap();
    disk.sync().unwrap();
    assert_eq!(FileDisk::new(directory.path()).read().unwrap(), b"image, record\0\0");
}

#[test]
fn a_log_is_refused_by_another_plant_and_by_a_line_whose_copies_have_been_reordered() {
    let of_plant = |identity| Line { identity, ..baton_model::example(3) };
    let refusal = |writer: &Line, reader: &Line| {
        let mut disk = MemoryDisk::default();
        Store::init(&mut disk, writer, A).unwrap();
        Store::open(disk, reader, A).unwrap_err()
    };
    let [one, another] = [1, 2].map(|number| Some(Identity(number)));
    for (writer, reader) in [(one, another), (one, None), (None, one)] {
        let refusal = refusal(&of_plant(writer), &of_plant(reader));
        assert!(matches!(refusal, OpenError::Foreign(Foreign::Plant(_))));
    }
    let mut reordered = of_plant(one);
    reordered.copies.swap(1, 2);
    let refusal = refusal(&of_plant(one), &reordered);
    assert!(matches!(refusal, OpenError::Foreign(Foreign::Members { .. })));
}
