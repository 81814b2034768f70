package com.worthwise.keyword.analysis;

import com.worthwise.protocol.text.ChunkHash;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.text.Normalizer;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.CharArraySet;
import org.apache.lucene.analysis.StopFilter;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.ar.ArabicNormalizationFilter;
import org.apache.lucene.analysis.cjk.CJKBigramFilter;
import org.apache.lucene.analysis.el.GreekLowerCaseFilter;
import org.apache.lucene.analysis.en.EnglishAnalyzer;
import org.apache.lucene.analysis.en.EnglishPossessiveFilter;
import org.apache.lucene.analysis.en.PorterStemFilter;
import org.apache.lucene.analysis.fa.PersianNormalizationFilter;
import org.apache.lucene.analysis.in.IndicNormalizationFilter;
import org.apache.lucene.analysis.miscellaneous.ASCIIFoldingFilter;
import org.apache.lucene.analysis.standard.StandardTokenizer;
import org.apache.lucene.analysis.tokenattributes.TermToBytesRefAttribute;
import org.apache.lucene.util.BytesRef;

/** Turns a word or an identifier into terms with Lucene's filters. Thread-safe. Stored postings depend on its output. */
final class WordAnalyzer extends Analyzer {
    /** Also emits single CJK characters and pairs of identifier parts, so that a query of one such term matches. */
    static final WordAnalyzer FOR_DOCUMENTS = new WordAnalyzer(true, CharArraySet.EMPTY_SET);

    static final WordAnalyzer FOR_QUERIES = new WordAnalyzer(false, EnglishAnalyzer.ENGLISH_STOP_WORDS_SET);
    static final WordAnalyzer FOR_STOP_WORD_QUERIES = new WordAnalyzer(false, CharArraySet.EMPTY_SET);

    private static final Pattern CJK_RUN = Pattern.compile(SpellingVariants.CJK_CHARACTER + "+");
    /** Variation selectors and skin tones. */
    private static final Pattern GLYPH_MODIFIER =
            Pattern.compile("[\\x{FE00}-\\x{FE0F}\\x{E0100}-\\x{E01EF}\\p{IsEmoji_Modifier}]");

    private static final Pattern LEGAL_SYMBOL = Pattern.compile("[™℠®©]");
    static final Pattern EMOJI = Pattern.compile("(?=[\\p{IsExtended_Pictographic}\\x{1F1E6}-\\x{1F1FF}])\\X");
    /** NFKC turns many of these into letters or digits, which would join the adjacent word. Subscripts do belong to it, as in CO₂,
     * and so do radicals and squared units, as in 10㎏. */
    private static final Pattern SYMBOL =
            Pattern.compile("[\\p{S}\\p{No}&&[^⁰¹²³⁴-⁹₀-₉\\p{IsHan}\\p{InCJK_Compatibility}]]");

    static final String SUPERSCRIPT_DIGITS = "⁰¹²³⁴⁵⁶⁷⁸⁹";
    /** A footnote reference or an exponent, which becomes a part of an identifier. */
    private static final Pattern SUPERSCRIPT_NUMBER = Pattern.compile("[" + SUPERSCRIPT_DIGITS + "]+");
    /** The tokenizer keeps an identifier whole only at underscores, and at points between digits. */
    private static final Pattern CONNECTORS = Pattern.compile("(?!(?<=\\p{Nd})\\.\\p{Nd})[-_.‐]+");

    private static final Pattern OUTER_UNDERSCORE = Pattern.compile("(?<![\\p{L}\\p{N}\\p{M}])_|_(?![\\p{L}\\p{N}])");

    /** The tokenizer divides longer tokens. This exceeds the length of every chunk, title and query. */
    private static final int MAX_TOKEN_LENGTH = 16_384;
    /** A longer term is replaced by its hash. */
    private static final int MAX_TERM_BYTES = 255;

    private final boolean emitsUnigrams;
    private final CharArraySet stopWords;

    private WordAnalyzer(boolean emitsUnigrams, CharArraySet stopWords) {
        this.emitsUnigrams = emitsUnigrams;
        this.stopWords = stopWords;
    }

    /** Returns the terms of the word from {@code start} to {@code end} of {@code text}. Both are in UTF-8. */
    List<byte[]> listTerms(byte[] text, int start, int end) {
        List<byte[]> terms = AsciiAnalyzer.getInstance().listTerms(text, start, end, emitsUnigrams, stopWords);
        return terms != null ? terms : runFilters(new String(text, start, end - start, StandardCharsets.UTF_8));
    }

    /** Defines the terms of every word. */
    List<byte[]> runFilters(String word) {
        List<byte[]> terms = new ArrayList<>(1);
        String folded = (isAscii(word) ? word : SpellingVariants.foldVariants(word)).replace('`', '\'');
        String text =
                SignedNames.extractNames(folded, name -> terms.add(limitTerm(name.getBytes(StandardCharsets.UTF_8))));
        try (TokenStream stream = tokenStream("", normalizeWord(text))) {
            TermToBytesRefAttribute attribute = stream.getAttribute(TermToBytesRefAttribute.class);
            stream.reset();
            while (stream.incrementToken()) {
                terms.add(limitTerm(BytesRef.deepCopyOf(attribute.getBytesRef()).bytes));
            }
            stream.end();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return terms;
    }

    @Override
    protected TokenStreamComponents createComponents(String fieldName) {
        StandardTokenizer tokenizer = new StandardTokenizer();
        tokenizer.setMaxTokenLength(MAX_TOKEN_LENGTH);
        TokenStream stream = new CJKBigramFilter(
                tokenizer,
                CJKBigramFilter.HAN | CJKBigramFilter.HIRAGANA | CJKBigramFilter.KATAKANA | CJKBigramFilter.HANGUL,
                emitsUnigrams);
        return new TokenStreamComponents(tokenizer, CjkBypass.wrapFilters(stream, this::addWordFilters));
    }

    TokenStream addWordFilters(TokenStream input) {
        TokenStream stream =
                new IdentifierFilter(new EnglishPossessiveFilter(new IndicNormalizationFilter(input)), emitsUnigrams);
        // The Greek filter lowercases every script, and also folds Greek accents and the final sigma.
        stream = new StopFilter(
                new GreekLowerCaseFilter(stopWords.isEmpty() ? new StopWordNames(stream) : stream), stopWords);
        stream = new PersianNormalizationFilter(new ArabicNormalizationFilter(stream));
        return new PorterStemFilter(new ASCIIFoldingFilter(new AccentFilter(stream)));
    }

    private static byte[] limitTerm(byte[] term) {
        return term.length <= MAX_TERM_BYTES
                ? term
                : ChunkHash.hashText(term, 0, term.length).toBytes().toByteArray();
    }

    static boolean isAscii(CharSequence text) {
        for (int index = 0; index < text.length(); index++) {
            if (text.charAt(index) >= 0x80) {
                return false;
            }
        }
        return true;
    }

    /** Applies NFKC, and puts spaces around symbols, emoji and runs of CJK characters. */
    static String normalizeWord(String word) {
        if (isAscii(word)) {
            return CONNECTORS.matcher(word).replaceAll("_");
        }
        String text = LEGAL_SYMBOL
                .matcher(GLYPH_MODIFIER.matcher(word).replaceAll(""))
                .replaceAll(" ");
        // Emoji bypass NFKC, which would turn some into letters or punctuation.
        StringBuilder normalized = new StringBuilder();
        int position = 0;
        for (Matcher emoji = EMOJI.matcher(text); emoji.find(); position = emoji.end()) {
            normalized.append(normalizeUnicode(text.substring(position, emoji.start())));
            normalized.append(' ').append(emoji.group()).append(' ');
        }
        return normalized.append(normalizeUnicode(text.substring(position))).toString();
    }

    private static String normalizeUnicode(String text) {
        String separated = SUPERSCRIPT_NUMBER
                .matcher(SYMBOL.matcher(text).replaceAll(" $0 "))
                .replaceAll("_$0_");
        // The tokenizer would join Hangul with Latin letters.
        String normalized = CJK_RUN.matcher(Normalizer.normalize(separated, Normalizer.Form.NFKC))
                .replaceAll(" $0 ");
        return OUTER_UNDERSCORE
                .matcher(CONNECTORS.matcher(normalized).replaceAll("_"))
                .replaceAll(" ");
    }
}
