//! Damage to an archive must cost only the lines that it has touched, and must never pass for a record.

use std::io::{self, BufRead, BufReader, Read, Seek, SeekFrom};

use baton_api::Record;
use baton_model::fingerprint_of_bytes;

/// Begins a line's last field, a checksum of all before it. Release 0.2.0 writes none, and passes over it.
const CHECK: &str = r#","check":""#;
const SECTOR: u64 = 512;

pub fn line_of(record: &Record) -> String {
    let text = serde_json::to_string(record).expect("a record is plain data");
    let fields = text.strip_suffix('}').expect("a record is an object");
    [fields, CHECK, &ending(fields), "\n"].concat()
}

/// The record in the first line, unless that is damaged.
pub fn record_in(text: &[u8]) -> Option<Record> {
    let line = str::from_utf8(text.split(|&it| it == b'\n').next()?).ok()?.trim_end();
    let is_sound = line.rsplit_once(CHECK).is_none_or(|(fields, rest)| rest == ending(fields));
    if is_sound { serde_json::from_str(line).ok() } else { None }
}

/// The file's text with a checksum in each line, if a sound one lacks that.
pub fn sealed(file: impl Read + Seek) -> io::Result<Option<Vec<u8>>> {
    let bare = |line: &[u8]| {
        record_in(str::from_utf8(line).ok().filter(|it| !it.contains(CHECK))?.as_bytes())
    };
    let mut file = BufReader::new(file);
    if !file.by_ref().split(b'\n').map_while(Result::ok).any(|line| bare(&line).is_some()) {
        return Ok(None);
    }
    file.rewind()?;
    let mut text = Vec::new();
    for line in file.split(b'\n') {
        let line = line?;
        text.extend(bare(&line).map_or([&line[..], b"\n"].concat(), |it| line_of(&it).into()));
    }
    Ok(Some(text))
}

fn ending(fields: &str) -> String {
    format!("{:08x}\"}}", fingerprint_of_bytes(fields.as_bytes()) as u32)
}

/// A file in which a sector that cannot be read has zeros.
pub struct PastBadSectors<F>(pub F);

impl<F: Read + Seek> Read for PastBadSectors<F> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        match self.0.read(buffer) {
            Err(error) if error.raw_os_error() == Some(libc::EIO) => {
                let count =
                    buffer.len().min((SECTOR - self.0.stream_position()? % SECTOR) as usize);
                buffer[..count].fill(0);
                self.0.seek(SeekFrom::Current(count as i64)).map(|_| count)
            }
            result => result,
        }
    }
}

#[cfg(test)]
mod tests {
    use std::io::Cursor;

    use super::*;

    /// Its second sector is bad.
    struct Worn(Cursor<[u8; 1_536]>);

    impl Read for Worn {
        fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
            match self.0.position() / SECTOR {
                1 => Err(io::Error::from_raw_os_error(libc::EIO)),
                _ => self.0.read(&mut buffer[..1]),
            }
        }
    }

    impl Seek for Worn {
        fn seek(&mut self, to: SeekFrom) -> io::Result<u64> {
            self.0.seek(to)
        }
    }

    #[test]
    fn what_follows_a_bad_sector_is_read_in_its_place() {
        let mut read = Vec::new();
        PastBadSectors(Worn(Cursor::new([7; _]))).read_to_end(&mut read).unwrap();
        assert_eq!(read, [[7; 512], [0; 512], [7; 512]].concat());
    }

    #[test]
    fn a_line_needs_no_checksum_and_a_reader_need_not_know_of_one() {
        let old = br#"{"unix_ms":1,"series":"changes","number":2,"kind":"order"}"#;
        let record = Record { text: CHECK.into(), ..record_in(old).unwrap() };
        assert_eq!(serde_json::from_str::<Record>(&line_of(&record)).unwrap(), record);
        assert_eq!(record_in(&serde_json::to_vec(&record).unwrap()), Some(record));
    }
}
