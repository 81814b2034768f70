/**
 * Turns the text of chunks, titles and queries into term hashes. {@link KeywordDocument} and {@link QueryTerms} are the
 * entry points. A change of existing terms needs a new version of {@code StoredFormat.KEYWORD_POSTINGS}, which rebuilds
 * the postings. One that only adds terms can be a further {@link Analysis}, which a replica applies while it serves.
 *
 * <p>{@link TextAnalyzer} divides text into words at ASCII spaces and punctuation, except {@code - _ . + #}, the
 * apostrophe and the backtick. {@link WordAnalyzer} then gives the terms of each word, with Lucene's tokenizer and
 * these steps:
 *
 * <ul>
 *   <li>{@code EncodedData} is removed from a chunk. An inline image has no terms, but a list of IDs has.
 *   <li>Invisible characters are removed. Apostrophes, digits, and Arabic, Persian and Indic letters are unified, so
 *       {@code ٢٠٢٤} matches {@code 2024}. A zero-width space or non-joiner acts as an underscore.
 *   <li>A trailing {@code +}, {@code ++} or {@code #}, or a leading point, gives a further term, which replaces that of
 *       a single letter. {@code Notepad++} gives {@code notepad++} and {@code notepad}. {@code C#} and {@code C#+Java}
 *       give {@code c#}, but not {@code c}.
 *   <li>Symbols and emoji are separated from words, without variation selectors and skin tones. {@code ACME™} gives
 *       {@code acme}, and {@code ✅done} gives {@code ✅} and {@code done}.
 *   <li>Words are normalized to NFKC and lower case, and lose their diacritics ({@link AccentFilter}), so
 *       {@code Résumé} matches {@code resume}.
 *   <li>English possessives are removed and the Porter stemmer runs, so {@code plans} matches {@code planning}. No
 *       other language is stemmed.
 *   <li>An identifier gives itself and its parts: {@code getUserName} gives {@code getusernam}, {@code get},
 *       {@code user} and {@code name}. {@code IOException}, {@code s3Bucket} and {@code revenue¹} have two parts each.
 *       Digits belong to the part before them.
 *   <li>In documents, a word of up to six camel-case parts also gives each pair of adjacent parts that only a change of
 *       case divides. {@code GitHubClient} also gives {@code github} and {@code hubclient}.
 *   <li>With {@link Analysis#EXTENDED}, a document also has the {@link DerivedTerms}, which do not count for its length. So
 *       {@code oauth} finds {@code OAuth2Client}, and {@code getusername} finds {@code getUserNameById}.
 *   <li>The whole term keeps a point between digits, and any delimiter between just two numbers, so {@code 1.5} and
 *       {@code 1-5} do not match {@code 15}.
 *   <li>Chinese, Japanese and Korean text gives pairs of characters, and in documents also single ones: {@code 東京都}
 *       gives {@code 東京} and {@code 京都}. Thai and other scripts without spaces match by whole runs.
 *   <li>English stop words are indexed, but dropped from a query that has other words. One in capitals has a second,
 *       marked term and stays in a query, as do {@code A} and {@code Will} ({@link StopWordNames}). {@code IT} gives
 *       {@code it} and {@code it^}.
 * </ul>
 *
 * <p>A chunk has the terms of its text, and twice those of its title, which do not count for its length. If the title's
 * copies exceed 4 MiB, or with {@link Analysis#BASIC}, its bytes beyond 256 count for the first chunk only.
 * A plain ASCII word whose ending the stemmer never changes is hashed
 * directly ({@link PlainWords}), and {@link StemCache} and {@link WordCache} map the other words to their hashes.
 */
@NullMarked
package com.worthwise.keyword.analysis;

import org.jspecify.annotations.NullMarked;
