package com.worthwise.gateway.http;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonFactoryBuilder;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.core.io.IOContext;
import com.fasterxml.jackson.core.json.UTF8StreamJsonParser;
import com.fasterxml.jackson.core.sym.ByteQuadsCanonicalizer;
import com.worthwise.runtime.http.HttpHandler;
import com.worthwise.runtime.http.JsonStrings;
import java.io.IOException;

/** Jackson's parser for a whole body of well-formed UTF-8, which can also return a string without decoding it. */
final class BodyParser extends UTF8StreamJsonParser {
    private static final Factory FACTORY = new Factory();

    private static final class Factory extends JsonFactory {
        private static final long serialVersionUID = 1;

        Factory() {
            super(new JsonFactoryBuilder()
                    .disable(JsonFactory.Feature.INTERN_FIELD_NAMES)
                    // The symbol table would keep the names of finished requests, bounded by count and not by bytes.
                    .disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES)
                    .enable(StreamReadFeature.USE_FAST_DOUBLE_PARSER)
                    .streamReadConstraints(StreamReadConstraints.builder()
                            .maxStringLength(HttpHandler.MAX_BODY_BYTES)
                            .build()));
        }

        BodyParser createBodyParser(byte[] body) {
            return new BodyParser(
                    _createContext(_createContentReference(body), true),
                    _parserFeatures,
                    _byteSymbolCanonicalizer.makeChildOrPlaceholder(_factoryFeatures),
                    body);
        }
    }

    private boolean decodingValue;
    /** The end of the latest escape sequence, which for a surrogate pair includes both halves. */
    private int escapeEndOffset;

    private int loneSurrogateOffset = -1;

    private BodyParser(IOContext context, int features, ByteQuadsCanonicalizer symbols, byte[] body) {
        super(context, features, null, null, symbols, body, 0, body.length, 0, false);
    }

    static BodyParser createParser(byte[] body) {
        return FACTORY.createBodyParser(body);
    }

    /** Returns whether the current token, a field name, had a lone surrogate, for which it now has U+FFFD. */
    boolean hasLoneSurrogateInName() {
        return loneSurrogateOffset >= 0
                && loneSurrogateOffset >= currentTokenLocation().getByteOffset();
    }

    @Override
    public String getText() throws IOException {
        decodingValue = true;
        String text = super.getText();
        decodingValue = false;
        return text;
    }

    /** Jackson cannot continue after a lone surrogate in a name, which must fail only one operation of a batch. */
    @Override
    protected char _decodeEscaped() throws IOException {
        int offset = _inputPtr - 1;
        char character = super._decodeEscaped();
        if (decodingValue || !Character.isSurrogate(character) || offset < escapeEndOffset) {
            return character;
        }
        int codePoint = JsonStrings.decodeEscape(_inputBuffer, offset);
        if (codePoint < 0) {
            loneSurrogateOffset = offset;
            return (char) 0xFFFD;
        }
        escapeEndOffset = offset + JsonStrings.getEscapeLength(_inputBuffer, offset, codePoint);
        return character;
    }

    /** Consumes the current token, a valid string for which {@link #measureString} returned {@code length}. */
    byte[] readUtf8(int length) {
        byte[] json = _inputBuffer;
        byte[] utf8 = new byte[length];
        int start = _inputPtr;
        int outputOffset = 0;
        while (true) {
            int offset = JsonStrings.findSpecialByte(json, start, json.length);
            System.arraycopy(json, start, utf8, outputOffset, offset - start);
            if (json[offset] == '"') {
                _inputPtr = offset + 1;
                _tokenIncomplete = false;
                return utf8;
            }
            int codePoint = JsonStrings.decodeEscape(json, offset);
            outputOffset = JsonStrings.encodeUtf8(codePoint, utf8, outputOffset + offset - start);
            start = offset + JsonStrings.getEscapeLength(json, offset, codePoint);
        }
    }

    /** Returns the UTF-8 length of the string that starts at the input position, or -1 if it is invalid. */
    int measureString() {
        byte[] json = _inputBuffer;
        int start = _inputPtr;
        int length = 0;
        while (true) {
            int offset = JsonStrings.findSpecialByte(json, start, json.length);
            length += offset - start;
            if (offset < json.length && json[offset] == '"') {
                return length;
            }
            int codePoint = JsonStrings.decodeEscape(json, offset);
            if (codePoint < 0) {
                return -1;
            }
            length += JsonStrings.getUtf8Length(codePoint);
            start = offset + JsonStrings.getEscapeLength(json, offset, codePoint);
        }
    }

    /** Returns the bytes of the body up to the end of the current string, which may be invalid. */
    int measureToken() {
        return findClosingQuote(_inputPtr) - _inputPtr;
    }

    /** Continues at {@code depth} after the object or list at {@code startByte}, without parsing it. Returns false if it has no end. */
    boolean skipContainer(int startByte, int depth) {
        int offset = startByte;
        int openCount = 0;
        do {
            if (offset >= _inputEnd) {
                return false;
            }
            switch (_inputBuffer[offset++]) {
                case '{', '[' -> openCount++;
                case '}', ']' -> openCount--;
                case '"' -> offset = findClosingQuote(offset) + 1;
                default -> {}
            }
        } while (openCount > 0);
        while (_parsingContext.getNestingDepth() > depth) {
            _parsingContext = _parsingContext.clearAndGetParent();
        }
        _inputPtr = offset;
        _currToken = JsonToken.END_OBJECT;
        _tokenIncomplete = false;
        return true;
    }

    private int findClosingQuote(int startOffset) {
        int offset = startOffset;
        while (offset < _inputEnd && _inputBuffer[offset] != '"') {
            offset += _inputBuffer[offset] == '\\' ? 2 : 1;
        }
        return offset;
    }
}
