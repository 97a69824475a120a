//! Holds the documents to the tree: what they point at exists, and their lists are whole.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

const FRONT_PAGES: &[&str] =
    &["README.md", "ARCHITECTURE.md", "CHANGELOG.md", "CONTRIBUTING.md", "TOUR.md"];
const FOLDERS: &[&str] = &[
    ".ci",
    "checks",
    "console",
    "crates",
    "docs",
    "journal",
    "monitoring",
    "packaging",
    "results",
    "scripts",
];
/// A name with one of these is a file of ours wherever it is said to lie. Others may be a plant's.
const SOURCES: &[&str] = &[".rs", ".py", ".js", ".go"];

fn root() -> &'static Path {
    Path::new(env!("CARGO_MANIFEST_DIR")).ancestors().nth(2).unwrap()
}

/// These, and all that lies below them.
fn paths_in(names: &[&str]) -> Vec<PathBuf> {
    let mut left: Vec<_> = names.iter().map(|name| root().join(name)).collect();
    let mut paths = Vec::new();
    while let Some(path) = left.pop() {
        let below = fs::read_dir(&path).into_iter().flatten().map(|entry| entry.unwrap().path());
        left.extend(below.filter(|path| !path.ends_with("target")));
        paths.push(path);
    }
    paths
}

fn pages_in(names: &[&str]) -> impl Iterator<Item = PathBuf> {
    paths_in(names).into_iter().filter(|path| path.extension().is_some_and(|it| it == "md"))
}

/// A page without its blocks of code.
fn prose_of(page: &Path) -> String {
    fs::read_to_string(page).unwrap().split("```").step_by(2).collect()
}

/// What follows `#` in a link to a heading.
fn anchor_of(heading: &str) -> String {
    let words = heading.trim_start_matches('#').trim().to_lowercase().replace(' ', "-");
    words.chars().filter(|&c| c.is_alphanumeric() || c == '-' || c == '_').collect()
}

fn leads_somewhere(page: &Path, link: &str) -> bool {
    let (file, anchor) = link.split_once('#').unwrap_or((link, ""));
    let target = if file.is_empty() { page.into() } else { page.with_file_name(file) };
    let is_the_heading = |line: &str| line.starts_with('#') && anchor_of(line) == anchor;
    target.exists() && (anchor.is_empty() || prose_of(&target).lines().any(is_the_heading))
}

/// Whether a word in backticks names one file or folder of this tree. A word in capitals is a blank to fill in.
fn is_a_path(word: &str) -> bool {
    let is_ours = word.split_once('/').is_some_and(|(first, rest)| {
        FOLDERS.contains(&first) || rest.split('/').next() == Some("src")
    });
    let has_blank = word.contains(['*', '{', '<']) || word.split(['/', '.']).any(is_in_capitals);
    (is_ours || SOURCES.iter().any(|ending| word.ends_with(ending))) && !has_blank
}

fn is_in_capitals(name: &str) -> bool {
    !name.is_empty() && name.chars().all(|c| c.is_ascii_uppercase())
}

#[test]
fn every_relative_link_leads_to_a_file_and_its_heading() {
    let (mut count, mut broken) = (0, Vec::new());
    for page in pages_in(FRONT_PAGES).chain(pages_in(FOLDERS)) {
        let prose = prose_of(&page);
        let links = prose.split("](").skip(1).map(|rest| rest.split(')').next().unwrap());
        for link in links.filter(|link| !link.contains("://")) {
            count += 1;
            if !leads_somewhere(&page, link) {
                broken.push(format!("{}: {link}", page.display()));
            }
        }
    }
    assert!(count > 0 && broken.is_empty(), "of {count}: {broken:#?}");
}

/// The journal is history, so it may name what is gone. A guide may leave out the start of a path.
#[test]
fn every_path_that_a_guide_names_exists() {
    let (tree, mut count, mut missing) = (paths_in(FOLDERS), 0, Vec::new());
    for page in pages_in(FRONT_PAGES).chain(pages_in(&["docs"])) {
        let prose = prose_of(&page);
        let words = prose.split('`').skip(1).step_by(2).flat_map(str::split_whitespace);
        for word in words.filter(|word| is_a_path(word)) {
            count += 1;
            if !tree.iter().any(|path| path.ends_with(word)) {
                missing.push(format!("{}: {word}", page.display()));
            }
        }
    }
    assert!(count > 0 && missing.is_empty(), "of {count}: {missing:#?}");
}

/// Whether `source` defines a function or a type called `name`.
fn defines(source: &str, name: &str) -> bool {
    let words = Vec::from_iter(source.split(|c: char| !c.is_alphanumeric() && c != '_'));
    let keywords = ["fn", "struct", "enum", "trait", "impl"];
    words.windows(2).any(|pair| keywords.contains(&pair[0]) && pair[1] == name)
}

#[test]
fn each_name_in_the_tour_is_defined_in_the_file_that_it_links_to() {
    let (mut count, mut missing) = (0, Vec::new());
    for link in prose_of(&root().join("TOUR.md")).split("[`").skip(1) {
        let (name, rest) = link.split_once("`](").unwrap();
        let (file, _) = rest.split_once(')').unwrap();
        if !file.ends_with(".rs") {
            continue;
        }
        count += 1;
        let source = fs::read_to_string(root().join(file)).unwrap_or_default();
        if !name.split("::").all(|part| defines(&source, part)) {
            missing.push(format!("{name} in {file}"));
        }
    }
    assert!(count > 0 && missing.is_empty(), "mend TOUR.md: {missing:#?}");
}

#[test]
fn guides_name_no_commits() {
    let is_a_commit = |word: &&str| {
        word.len() == 7 && *word != "ed25519" && word.chars().all(|c| c.is_ascii_hexdigit())
    };
    for page in pages_in(FRONT_PAGES).chain(pages_in(&["docs"])) {
        let text = fs::read_to_string(&page).unwrap();
        assert_eq!(text.split('`').find(is_a_commit), None, "{}", page.display());
    }
}

/// The names in backticks that begin the rows of a page's tables.
fn rows_of(page: &str) -> BTreeSet<String> {
    let prose = prose_of(&root().join(page));
    let names = prose.lines().filter_map(|row| row.strip_prefix("| `")?.split('`').next());
    names.map(String::from).collect()
}

/// What `name_in` finds after each `marker` in the tests.
fn names_after(marker: &str, name_in: fn(&str) -> Option<&str>) -> BTreeSet<String> {
    let is_source = |path: &PathBuf| path.extension().is_some_and(|it| it == "rs");
    let is_a_user =
        |path: &PathBuf| !path.ends_with("known/src/lib.rs") && !path.ends_with(file!());
    let mut names = BTreeSet::new();
    for path in paths_in(&["checks", "crates"]).into_iter().filter(is_source).filter(is_a_user) {
        let source = fs::read_to_string(path).unwrap();
        names.extend(source.split(marker).skip(1).filter_map(name_in).map(String::from));
    }
    names
}

#[test]
fn the_known_issues_are_those_whose_tests_are_expected_to_fail() {
    let mut tested = names_after("still_fails(", |call| call.split('"').nth(1));
    for entry in fs::read_dir(root().join("checks/open/tests")).unwrap() {
        let name = entry.unwrap().file_name().into_string().unwrap();
        tested.extend(name.strip_suffix(".py").map(String::from));
    }
    assert_eq!(rows_of("docs/known-issues.md"), tested, "the page, and the tests");
}

#[test]
fn the_readme_gives_the_number_of_known_issues() {
    let link = format!("[{} known issues]", rows_of("docs/known-issues.md").len());
    assert!(prose_of(&root().join("README.md")).contains(&link), "README.md lacks {link}");
}

#[test]
fn each_limit_has_a_test_that_shows_it() {
    let tested = names_after("// Limit: ", |comment| comment.split_whitespace().next());
    assert_eq!(rows_of("docs/limits.md"), tested, "the page, and the tests' comments");
}

#[test]
fn every_entry_of_the_journal_is_in_an_index() {
    let journal = root().join("journal");
    let mut missing: Vec<_> = pages_in(&["journal"]).collect();
    for (index, prefix, folder) in
        [("README.md", "decisions/", "decisions"), ("bugs/README.md", "", "bugs")]
    {
        let (index, folder) = (journal.join(index), journal.join(folder));
        let prose = prose_of(&index);
        let is_listed = |name: &Path| prose.contains(&format!("]({prefix}{}", name.display()));
        missing.retain(|page| *page != index && !page.strip_prefix(&folder).is_ok_and(is_listed));
    }
    assert!(missing.is_empty(), "{missing:#?}");
}

#[test]
fn every_entry_of_the_journal_that_the_code_names_exists() {
    let named = names_after("`journal/", |rest| rest.split(['`', '#']).next());
    let missing =
        Vec::from_iter(named.iter().filter(|it| !root().join("journal").join(it).exists()));
    assert!(!named.is_empty() && missing.is_empty(), "{missing:#?}");
}

#[test]
fn the_changelog_begins_with_this_release_and_its_protocol() {
    let output = Command::new(env!("CARGO_BIN_EXE_baton")).arg("--version").output().unwrap();
    let changelog = prose_of(&root().join("CHANGELOG.md"));
    let newest = changelog.lines().find_map(|line| line.strip_prefix("## ")).unwrap();
    assert_eq!(String::from_utf8(output.stdout).unwrap(), format!("baton {newest}\n"));
}
