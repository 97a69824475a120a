//! Reads the documents that tests follow to the letter.

use crate::harness::Site;

/// The text of each fenced block in this language.
pub fn blocks<'a>(guide: &'a str, language: &'a str) -> impl Iterator<Item = &'a str> {
    guide.split("```").filter_map(move |block| block.strip_prefix(language))
}

/// Each command of the `console` blocks, with what it is shown to print.
pub fn steps(guide: &str) -> impl Iterator<Item = (&str, &str)> {
    let steps = blocks(guide, "console").flat_map(|block| block.split("\n$ ").skip(1));
    steps.map(|step| step.split_once('\n').unwrap_or((step, "")))
}

/// The guide's line file, on the site's own addresses.
pub fn line_file(guide: &str, site: &Site) -> String {
    on_site(blocks(guide, "toml").next().unwrap(), site)
}

/// Puts the site's addresses in place of those that documents use.
pub fn on_site(text: &str, site: &Site) -> String {
    let block = site.address(0);
    let block = block.strip_suffix('0').unwrap();
    text.replace("127.21.0.", block).replace("10.0.1.", block)
}

/// Whether every line of `shown` was printed. Spacing is free, and `…` stands for anything.
pub fn check(printed: String, shown: &str) -> Result<(), String> {
    let words = |line: &str| line.split_whitespace().collect::<Vec<_>>().join(" ");
    let was_printed = |line| {
        let pattern = wildmatch::WildMatch::new(&words(line).replace('…', "*"));
        printed.lines().any(|line| pattern.matches(&words(line)))
    };
    if shown.lines().all(was_printed) { Ok(()) } else { Err(format!("{shown}\nin:\n{printed}")) }
}
