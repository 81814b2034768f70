package com.worthwise.keyword.analysis;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The phrases of a search, each of which must occur in a hit's text, title or file name, {@link PhraseWord} for word. Postings have no
 * positions, so they only supply chunks with the {@link #listRequiredTerms}, and the text decides. Immutable.
 */
public final class Phrases {
    /** Further terms would hardly exclude more chunks. */
    private static final int MAX_REQUIRED_TERM_COUNT = 32;

    /**
     * The words whose terms do not depend on their neighbors. A Latin letter that is alone, or follows another script, loses its term
     * before a sign or as a possessive. A letter of a script without spaces, or a modifier letter, can be a part of a longer term.
     * The tokenizer drops the capitals of ƛ and ɤ, which are newer than its version of Unicode.
     */
    private static final Pattern INDEXED_WORD = Pattern.compile(
            "[0-9]|(?!.*[ƛɤ])[\\p{IsLatin}0-9][\\p{IsLatin}\\p{M}0-9]+" + "|(?!" + PhraseWord.UNSPACED_LETTER
                    + ")[\\p{L}&&\\P{Lm}&&\\P{IsLatin}][\\p{L}\\p{M}&&\\P{Lm}&&\\P{IsLatin}]*");

    private final List<String> texts;
    private final List<List<PhraseWord>> phrases;

    public Phrases(List<String> texts) {
        this.texts = texts;
        phrases = texts.stream().map(PhraseWord::listWords).distinct().toList();
    }

    public static boolean hasWords(String phrase) {
        return !PhraseWord.listWords(phrase).isEmpty();
    }

    /** Returns terms that every chunk with all phrases has, outside encoded data. There may be none. */
    public List<ByteString> listRequiredTerms() {
        return texts.stream()
                .flatMap(Phrases::listIndexedWords)
                .map(word -> word.getBytes(UTF_8))
                .flatMap(word -> WordAnalyzer.FOR_DOCUMENTS.listTerms(word, 0, word.length).stream())
                .map(ByteString::copyFrom)
                .distinct()
                .limit(MAX_REQUIRED_TERM_COUNT)
                .toList();
    }

    /** {@code text} is a chunk of the document with {@code documentKey} and {@code title}. */
    public boolean matchesChunk(ByteString documentKey, String title, ByteString text) {
        List<List<PhraseWord>> fields = Stream.of(
                        text.toStringUtf8(), title, KeywordDocument.findFileName(documentKey, title))
                .filter(Objects::nonNull)
                .map(PhraseWord::listWords)
                .toList();
        return phrases.stream().allMatch(phrase -> fields.stream().anyMatch(words -> containsPhrase(words, phrase)));
    }

    private static Stream<String> listIndexedWords(String phrase) {
        Set<String> wordsOutsideData =
                PhraseWord.listWords(new String(TextAnalyzer.removeEncodedData(phrase.getBytes(UTF_8)), UTF_8)).stream()
                        .map(PhraseWord::letters)
                        .collect(Collectors.toSet());
        return PhraseWord.listWords(phrase).stream()
                // Its spellings have different terms.
                .filter(word -> !word.foldsIota())
                .map(PhraseWord::letters)
                .filter(word -> wordsOutsideData.contains(word)
                        && INDEXED_WORD.matcher(word).matches());
    }

    private static boolean containsPhrase(List<PhraseWord> words, List<PhraseWord> phrase) {
        for (int start = 0; start + phrase.size() <= words.size(); start++) {
            int matchedCount = 0;
            for (int index = start; index < words.size() && matchedCount < phrase.size(); index++) {
                if (phrase.get(matchedCount).matchesWord(words.get(index))) {
                    matchedCount++;
                } else if (matchedCount == 0 || !words.get(index).isSuperscript()) {
                    break;
                }
            }
            if (matchedCount == phrase.size()) {
                return true;
            }
        }
        return false;
    }
}
