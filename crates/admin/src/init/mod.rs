//! Writes a new plant: its configuration, keys, data directories and manifest.

mod options;
mod placement;
mod shares;

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::{fs, io};

use anyhow::{Context, Result, anyhow, bail, ensure};
use baton_api::AdapterKind;
use baton_files::layout::PlantDir;
use baton_files::provision;
use baton_model::{ConfigError, Line, PointId, Sockets};
use rayon::prelude::*;

pub use baton_model::Takeover;
pub use options::{Copies, PlantOptions};
pub use placement::Hosts;
pub(crate) use shares::{
    copy_line_files, first_disk, folders_of_hosts, has_files, move_to_share, rename, write_lists,
};
pub use shares::{first_start_dir, install_first_disks, is_split, share_dir};

use crate::credentials::Credentials;
use crate::manifest::{Manifest, Process};
use crate::{credentials, files};

/// The flags that a plant was generated from, so that `up` can tell when it is given others.
const OPTIONS_FILE: &str = "options.json";

/// A line's configuration, as written and as checked.
#[derive(Clone)]
pub struct LineFile {
    /// What the file says.
    pub text: String,
    /// What it means.
    pub line: Line,
    /// The values that it is to start with as saved ones, if it takes the place of an earlier line.
    pub saved: Vec<(PointId, f64)>,
    /// The same for what its programs retain.
    pub books: Vec<baton_model::Append>,
    /// And the ended batches that they keep.
    pub batches: Vec<baton_api::KeptBatch>,
}

/// Generates a plant on this machine, whose processes run the program `binary`.
pub fn init(dir: &Path, options: &PlantOptions, binary: &Path) -> Result<Manifest> {
    init_on_hosts(dir, options, &Hosts::default(), false, binary)
}

/// Generates a plant spread over `hosts`, or on this machine if there are none. With `shares`, it is split by address.
pub fn init_on_hosts(
    dir: &Path,
    options: &PlantOptions,
    hosts: &Hosts,
    shares: bool,
    binary: &Path,
) -> Result<Manifest> {
    let most = baton_plant::most_points_on_racks(options.gateways);
    ensure!(
        !options.has_racks() || options.points <= most,
        "these racks hold {most} points at most: add more --gateways, or lower --points"
    );
    let places = placement::place(options, hosts)?;
    let lines = places.into_par_iter().map(|place| generate(options, hosts, place));
    let lines = lines.collect::<Result<Vec<_>>>()?;
    let all_tls = options.tls || !hosts.copies.is_empty();
    NewPlant { lines: &lines, binary, all_tls, shares, options: Some(options) }.make(dir)
}

/// The flags that generated the plant in `dir`, or `None` if its lines were written by hand.
pub fn options_of(dir: &Path) -> Result<Option<PlantOptions>> {
    let path = dir.join(OPTIONS_FILE);
    path.exists().then(|| files::read_json(&path, "a record of a plant's flags")).transpose()
}

/// Makes a plant of these lines. With `shares`, it is split by address.
pub fn init_lines(dir: &Path, lines: &[LineFile], shares: bool, binary: &Path) -> Result<Manifest> {
    NewPlant { lines, binary, all_tls: false, shares, options: None }.make(dir)
}

/// Checks that lines can run side by side.
pub fn check_apart<'a>(lines: impl IntoIterator<Item = &'a Line>) -> Result<()> {
    let mut earlier = Vec::<&Line>::new();
    let mut sockets = BTreeMap::<SocketAddr, &str>::new();
    for line in lines {
        let name = line.name.as_str();
        ensure!(
            earlier.iter().all(|it| it.name != name),
            "two lines are called {name}: rename one"
        );
        let of_copies = line.each_copy().flat_map(|c| [c.http, c.lease, c.points, c.quiet]);
        let of_copies = of_copies.chain(line.each_copy().filter_map(|c| Some(c.opcua?.sockets())));
        let of_gateways = line.each_gateway().flat_map(|g| [g.lease, g.points, g.quiet]);
        let racks = line.each_gateway().flat_map(|g| &g.devices).filter(|it| it.is_simulated);
        let of_gateways = of_gateways.chain(racks.filter_map(|rack| rack.sockets()));
        for socket in of_copies.chain(of_gateways).flat_map(Sockets::all) {
            if let Some(other) = sockets.insert(socket, name) {
                bail!("{other} and {name} both use {socket}: give one another address or port");
            }
        }
        for gateway in line.roster().gateway_ids() {
            earlier.iter().try_for_each(|other| line.check_devices_apart(gateway, other))?;
        }
        earlier.push(line);
    }
    Ok(())
}

impl LineFile {
    /// Checks that the plant in `dir` runs this very file, and its programs.
    pub fn check_against(&self, dir: &Path) -> Result<()> {
        let path = PlantDir::new(dir).line(&self.line.name).config();
        ensure!(
            path.exists(),
            "{} has no line {}: add it with `baton line add`",
            dir.display(),
            self.line.name
        );
        let is_same = |it: Self| it.text == self.text && it.line.sources == self.line.sources;
        ensure!(
            Self::load(&path).is_ok_and(is_same),
            "{} was made from other files: edit {} and its programs, or name a new directory",
            dir.display(),
            path.display()
        );
        Ok(())
    }

    /// The same line with a history, if its file asks for none.
    pub fn with_history(self) -> Result<Self, ConfigError> {
        if self.line.history.is_some() {
            return Ok(self);
        }
        let text = format!("{}\n\n[history]\n", self.text.trim_end());
        Ok(Self { line: Line::parse_with("", &text, &self.line.sources)?, text, ..self })
    }

    /// Reads and checks the file at `path`.
    pub fn load(path: &Path) -> Result<Self, ConfigError> {
        let text = baton_model::read_text(path)?;
        Ok(Self::of(Line::parse_at(path, &text)?, text))
    }

    /// Reads one in a plant's directory, which [may predate a check](Line::load_as_applied).
    pub fn load_as_applied(path: &Path) -> Result<Self, ConfigError> {
        Ok(Self::of(Line::load_as_applied(path)?, baton_model::read_text(path)?))
    }

    /// `line` is what `text` was read as.
    pub(crate) fn of(line: Line, text: String) -> Self {
        Self { line, text, saved: Vec::new(), books: Vec::new(), batches: Vec::new() }
    }

    /// The lines of these files, each of which is a line's or a list that names a template.
    pub fn load_all(paths: &[PathBuf]) -> Result<Vec<Self>, ConfigError> {
        let each: Vec<_> = paths.par_iter().map(|path| Line::load_all(path)).collect();
        let all = each.into_iter().collect::<Result<Vec<_>, _>>()?;
        Ok(all
            .into_iter()
            .flatten()
            .map(|(text, line)| Self {
                text,
                line,
                saved: Vec::new(),
                books: Vec::new(),
                batches: Vec::new(),
            })
            .collect())
    }

    /// Gives it a directory in a plant, with its keys and its first disks.
    pub(crate) fn write(
        &self,
        plant: &PlantDir,
        signers: provision::Signers,
        token: &str,
    ) -> Result<()> {
        let Self { text, line, saved, books, batches } = self;
        let line_dir = plant.line(&line.name);
        files::write_public(&line_dir.config(), text.as_bytes())?;
        files::write_sources(&line_dir, line)?;
        provision::line(&line_dir, line, signers, token)?;
        if !batches.is_empty() {
            provision::kept_batches(&line_dir, line, batches)?;
        }
        if saved.is_empty() && books.is_empty() {
            return Ok(());
        }
        crate::arbiter::succeed_a_line(plant, &line.name)?;
        provision::saved_values(&line_dir, saved, books)
    }
}

/// The first line that the generated plant in `dir` lacks, as more `--lines` would have made it.
pub fn generate_next(dir: &Path, lines: &[&str]) -> Result<LineFile> {
    let options = options_of(dir)?.filter(|_| !is_split(dir));
    let options = options.context(
        "name the new line's file: only a generated plant on one machine can do without",
    )?;
    let options = PlantOptions { lines: (lines.len() + 1).try_into()?, ..options };
    let mut places = placement::place(&options, &Hosts::default())?.into_iter();
    let place =
        places.find(|it| !lines.contains(&&*it.name)).expect("there is one more place than lines");
    generate(&options, &Hosts::default(), place)
}

fn generate(options: &PlantOptions, hosts: &Hosts, place: placement::Place) -> Result<LineFile> {
    let text = baton_plant::generate(&baton_plant::Options {
        second_addresses: placement::second_addresses(options, hosts, &place)?,
        name: place.name,
        copies: place.copies,
        gateways: place.gateways,
        partners: place.partners,
        racks: place.racks,
        hosts: place.hosts,
        points: options.points,
        sensor_rate: options.sensor_rate,
        catch_up_rate: options.catch_up_rate,
        takeover: options.takeover,
        timing: options.timing(),
        opcua: options.opcua,
        mqtt: options.mqtt.clone(),
        history: options.history,
        programs: options.programs,
    });
    match Line::parse_with("", &text, &baton_plant::sources()) {
        Ok(line) => {
            Ok(LineFile { text, line, saved: Vec::new(), books: Vec::new(), batches: Vec::new() })
        }
        // Its user gave flags and has seen no file, so a place in the file would only confuse.
        Err(ConfigError::Invalid { mistakes, .. }) => Err(anyhow!(mistakes[0].message())),
        Err(error) => Err(error.into()),
    }
}

/// Creates the directory of the lines. Finding one there stops us from marking used disks as new.
fn claim(dir: &Path) -> Result<PathBuf> {
    let shown = dir.display();
    ensure!(
        !Manifest::exists_in(dir),
        "{shown} already holds a plant: start it with `baton up {shown}`, or name a new directory"
    );
    fs::create_dir_all(dir).with_context(|| format!("cannot create {shown}"))?;
    let lines_dir = PlantDir::new(dir).lines();
    match fs::create_dir(&lines_dir) {
        Ok(()) => Ok(lines_dir),
        Err(error) if error.kind() == io::ErrorKind::AlreadyExists => bail!(
            "{shown} holds lines but no processes.json: restore that file, \
             or delete the directory if no plant ever ran in it"
        ),
        Err(error) => Err(error).with_context(|| format!("cannot write in {shown}")),
    }
}

struct NewPlant<'a> {
    lines: &'a [LineFile],
    binary: &'a Path,
    /// Copies off loopback always speak TLS. With this, the others do too.
    all_tls: bool,
    shares: bool,
    /// What it was generated from.
    options: Option<&'a PlantOptions>,
}

impl NewPlant<'_> {
    fn make(&self, dir: &Path) -> Result<Manifest> {
        check_apart(self.lines.iter().map(|file| &file.line))?;
        let mut ours = vec![claim(dir)?];
        let others = [PlantDir::new(dir).adapters(), dir.join(OPTIONS_FILE)];
        let others = others.into_iter().chain(shares::folders_of_a_split(dir));
        ours.extend(others.filter(|it| !it.exists()));
        // The manifest is written last, so none of these disks has been used.
        self.write(&dir.canonicalize()?).inspect_err(|_| {
            for path in ours.iter().rev() {
                _ = fs::remove_dir_all(path).or_else(|_| fs::remove_file(path));
            }
        })
    }

    fn write(&self, dir: &Path) -> Result<Manifest> {
        let (plant, binary) = (PlantDir::new(dir), std::path::absolute(self.binary)?);
        let signers =
            (provision::arbiter(&plant)?.public(), Some(provision::plant_key(&plant)?.public()));
        let token = provision::new_api_token();
        self.lines.par_iter().try_for_each(|file| file.write(&plant, signers, &token))?;

        let lines = self.lines.iter().map(|file| &file.line);
        let processes = lines.clone().flat_map(|line| Process::all_of(line, &plant, &binary));
        let mut processes: Vec<_> = processes.collect();
        credentials::certify(dir, &mut processes, |copy| copy.needs_tls(self.all_tls))?;
        let mut manifest = Manifest { token, console: String::new(), processes };
        manifest.note_realms(dir)?;
        manifest.renew_console_link(dir)?;
        if lines.flat_map(AdapterKind::all_of).next().is_some() {
            manifest.processes = Credentials::with_first_adapters(dir, &manifest, &binary)?;
        }
        if let Some(options) = self.options {
            files::write_json(&dir.join(OPTIONS_FILE), options)?;
        }
        if self.shares {
            manifest.processes.iter_mut().try_for_each(|it| move_to_share(dir, it, &binary))?;
        }
        write_lists(dir, &manifest)?;
        Ok(manifest)
    }
}
