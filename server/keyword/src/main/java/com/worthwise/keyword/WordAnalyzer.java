package com.worthwise.keyword;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.text.Normalizer;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.CharArraySet;
import org.apache.lucene.analysis.StopFilter;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.Tokenizer;
import org.apache.lucene.analysis.cjk.CJKBigramFilter;
import org.apache.lucene.analysis.el.GreekLowerCaseFilter;
import org.apache.lucene.analysis.en.EnglishAnalyzer;
import org.apache.lucene.analysis.en.EnglishPossessiveFilter;
import org.apache.lucene.analysis.en.PorterStemFilter;
import org.apache.lucene.analysis.miscellaneous.ASCIIFoldingFilter;
import org.apache.lucene.analysis.miscellaneous.WordDelimiterGraphFilter;
import org.apache.lucene.analysis.standard.StandardTokenizer;
import org.apache.lucene.analysis.tokenattributes.TermToBytesRefAttribute;
import org.apache.lucene.util.BytesRef;

/** Turns a word or an identifier into terms with Lucene's filters. Thread-safe. Stored postings depend on its output. */
final class WordAnalyzer extends Analyzer {
    /** Also emits single CJK characters, so that a query of one character matches. */
    static final WordAnalyzer FOR_DOCUMENTS = new WordAnalyzer(true, CharArraySet.EMPTY_SET);

    static final WordAnalyzer FOR_QUERIES = new WordAnalyzer(false, EnglishAnalyzer.ENGLISH_STOP_WORDS_SET);
    static final WordAnalyzer FOR_STOP_WORD_QUERIES = new WordAnalyzer(false, CharArraySet.EMPTY_SET);

    private static final Pattern CJK_RUN = Pattern.compile("[\\p{IsHan}\\p{IsHiragana}\\p{IsKatakana}\\p{IsHangul}ー]+");
    private static final int IDENTIFIER_FLAGS = WordDelimiterGraphFilter.GENERATE_WORD_PARTS
            | WordDelimiterGraphFilter.GENERATE_NUMBER_PARTS
            | WordDelimiterGraphFilter.CATENATE_ALL
            | WordDelimiterGraphFilter.SPLIT_ON_CASE_CHANGE;

    private final boolean emitsUnigrams;
    private final CharArraySet stopWords;

    private WordAnalyzer(boolean emitsUnigrams, CharArraySet stopWords) {
        this.emitsUnigrams = emitsUnigrams;
        this.stopWords = stopWords;
    }

    /** Returns the terms of {@code word} in UTF-8. */
    List<byte[]> listTerms(String word) {
        List<byte[]> terms = new ArrayList<>(1);
        try (TokenStream stream = tokenStream("", normalizeWord(word))) {
            TermToBytesRefAttribute attribute = stream.getAttribute(TermToBytesRefAttribute.class);
            stream.reset();
            while (stream.incrementToken()) {
                terms.add(BytesRef.deepCopyOf(attribute.getBytesRef()).bytes);
            }
            stream.end();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return terms;
    }

    @Override
    protected TokenStreamComponents createComponents(String fieldName) {
        Tokenizer tokenizer = new StandardTokenizer();
        TokenStream stream = new CJKBigramFilter(
                tokenizer,
                CJKBigramFilter.HAN | CJKBigramFilter.HIRAGANA | CJKBigramFilter.KATAKANA | CJKBigramFilter.HANGUL,
                emitsUnigrams);
        stream = new WordDelimiterGraphFilter(new EnglishPossessiveFilter(stream), IDENTIFIER_FLAGS, null);
        // The Greek filter lowercases every script, and also folds Greek accents and the final sigma.
        stream = new StopFilter(new GreekLowerCaseFilter(stream), stopWords);
        return new TokenStreamComponents(tokenizer, new PorterStemFilter(new ASCIIFoldingFilter(stream)));
    }

    /** The tokenizer keeps an identifier whole only at underscores, and would join Hangul with Latin letters. */
    private static String normalizeWord(String word) {
        String normalized = word;
        for (int index = 0; index < word.length(); index++) {
            if (word.charAt(index) >= 0x80) {
                normalized = CJK_RUN.matcher(Normalizer.normalize(word, Normalizer.Form.NFKC))
                        .replaceAll(" $0 ");
                break;
            }
        }
        return normalized.replace('-', '_').replace('.', '_');
    }
}
